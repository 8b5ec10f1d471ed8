"""Two agents collide and one recovers. usage: agent.py urllib|requests URL"""
import json
import sys
import urllib.error
import urllib.parse
import urllib.request

library, url = sys.argv[1:]


def with_urllib(method, path, body, headers):
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url + path, body, headers, method=method))
    except urllib.error.HTTPError as error:
        answer = error
    return answer.status, answer.read().decode()


def with_requests(method, path, body, headers):
    import requests

    answer = requests.request(method, url + path, data=body and iter([body]), headers=headers)  # chunked
    return answer.status_code, answer.text


def send(session, method, path, body=None):
    sender = with_urllib if library == "urllib" else with_requests
    status, text = sender(method, path, body and body.encode(), {"agent-session": session})
    print(status)
    return text


def commit(session, **write):
    return send(session, "POST", "/v1/commits", json.dumps({"writes": [{"shard": "plans/café 1", **write}]}))


shard = "/v1/shards/" + urllib.parse.quote("plans/café 1")
commit("ann", content="a=é\r\n")
send("bob", "GET", shard)
commit("ann", append="b&c\n")
rejection = json.loads(send("bob", "PUT", shard, "lost"))
send("bob", "GET", rejection["stale"][0]["diff"])
commit("bob", edits=[{"old": "b&c", "new": "😀"}])
send("bob", "PUT", shard, "x" * 5_000_000)
print(send("bob", "GET", shard), end="")
