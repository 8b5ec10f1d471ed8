"""usage: idle.py BINARY FRONT. Prints resident memory per idle connection, after a PUT and a GET on each."""
import resource, socket, subprocess, sys, time

limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
count = min(50000, limit - 100)
server = subprocess.Popen([sys.argv[1], "-front", sys.argv[2], "-shards", "1"])
try:
    time.sleep(0.5)
    rss = lambda: int(open(f"/proc/{server.pid}/statm").read().split()[1]) * 4096
    before, conns = rss(), []
    head = b" /v1/shards/a HTTP/1.1\r\nHost: localhost\r\nAgent-Session: a\r\n"
    for i in range(count):
        c = socket.socket()
        c.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        c.bind((f"127.0.0.{2 + i % 16}", 0))
        c.connect(("127.0.0.1", 7000))
        c.sendall(b"PUT" + head + b"Content-Length: 15000\r\n\r\n" + b"y" * 15000)
        c.recv(1000)
        c.sendall(b"GET" + head + b"\r\n")
        c.recv(15000, socket.MSG_WAITALL)
        c.recv(1000)
        conns.append(c)
    print(sys.argv[2], count, "connections", (rss() - before) // count, "bytes each")
finally:
    server.kill()
    server.wait()
