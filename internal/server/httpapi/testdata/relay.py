"""Sends each line of its input (method, URL, body) with the library that its argument names, and prints the status and the body's first line."""
import asyncio, os, ssl, sys, urllib.error, urllib.request

AUTHORITY = os.environ["AUTHORITY"]
trust = ssl.create_default_context(cafile=AUTHORITY)


def with_urllib():
    def send(method, url, body):
        try:
            answer = urllib.request.urlopen(urllib.request.Request(url, body, method=method), context=trust)
        except urllib.error.HTTPError as error:
            answer = error
        return answer.status, answer.read()
    return send


def with_requests():
    import requests
    session = requests.Session()

    def send(method, url, body):
        answer = session.request(method, url, data=body, verify=AUTHORITY)
        return answer.status_code, answer.content
    return send


def with_httpx():
    import httpx
    client = httpx.Client(verify=trust, timeout=None)

    def send(method, url, body):
        answer = client.request(method, url, content=body)
        return answer.status_code, answer.content
    return send


def with_aiohttp():
    import aiohttp
    loop = asyncio.new_event_loop()

    async def start():
        return aiohttp.ClientSession()

    async def send(method, url, body):
        async with session.request(method, url, data=body, ssl=trust) as answer:
            return answer.status, await answer.read()
    session = loop.run_until_complete(start())
    return lambda *request: loop.run_until_complete(send(*request))


send = globals()["with_" + sys.argv[1]]()
for line in sys.stdin:
    method, url, body = line.rstrip("\n").split(" ")
    status, content = send(method, url, body.encode() or None)
    print(status, content.decode().split("\n")[0], flush=True)
