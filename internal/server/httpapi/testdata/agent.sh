# Two agents collide and one recovers. usage: sh agent.sh URL
set -eu
url=$1 shard='/v1/shards/plans/café%201' body=$(mktemp)
trap 'rm "$body"' EXIT

send() {
  session=$1 path=$2
  shift 2
  curl -sS --compressed -u "$session:" -o "$body" -w '%{http_code}\n' "$@" "$url$path"
}

printf 'a=é\r\n' | send ann "$shard" -T -
send bob "$shard"
send ann /v1/commits -d '{"writes": [{"shard": "plans/café 1", "append": "b&c\n"}]}'
send bob "$shard" -d lost
send bob "$(sed 's/.*"diff":"\([^"]*\)".*/\1/' "$body")"
send bob /v1/commits -d '{"writes": [{"shard": "plans/café 1", "edits": [{"old": "b&c", "new": "😀"}]}]}'
head -c 5000000 /dev/zero | send bob "$shard" --data-binary @-
send bob "$shard"
cat "$body"
