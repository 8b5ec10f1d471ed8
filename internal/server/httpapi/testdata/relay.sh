# Does what relay.py does, with curl.
while read -r method url body; do
  answer=$(curl -sS --cacert "$AUTHORITY" -X "$method" ${body:+--data "$body"} -w '\n%{http_code}' "$url")
  printf '%s %s\n' "$(printf '%s' "$answer" | tail -n 1)" "$(printf '%s' "$answer" | sed -n 1p)"
done
