-- 7.5 GETs to each PUT of 15 KB, on keys of which a few are far busier than the rest.
local requests, i = {}, 0
function init()
  local body = string.rep("y", 15000)
  for n = 1, 17000 do
    local path = "/v1/shards/team/doc-" .. math.floor(10000 ^ math.random())
    local headers = {["Agent-Session"] = "agent-" .. n % 5000, ["User-Agent"] = "wrk", ["Accept-Encoding"] = "gzip"}
    if n % 17 == 0 or n % 17 == 8 then
      headers["Idempotency-Key"] = "key-" .. n
      requests[n] = wrk.format("PUT", path, headers, body)
    else
      requests[n] = wrk.format("GET", path, headers)
    end
  end
end
function request() i = i % #requests + 1; return requests[i] end
