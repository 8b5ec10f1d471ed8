# Who frames the records of TLS

Chosen: **`crypto/tls` does all of TLS.** Our own framing saved about 70 µs of an accept's 650, and [was taken out](#why-it-was-taken-out).
Its code is package `secure`, in the commit "Frame the records of TLS 1.3 without crypto/tls".

## The problem
TLS added 260 µs to an accept. Handshakes were about 100 of that, and went once a later request could be the proof. Records took 118 to 132, of which the cipher is only 57.
`crypto/tls` keeps an input buffer for each connection, which grows to 16 KB or more. It is cold at every request, takes several reads to grow, and is garbage at every close.
The library also hides whether it holds input, which [the time of filing](loops.md#how-far-input-has-been-filed) must know. So we [follow the records' headers beside it](../internal/server/http1/tls.go), and assume that it holds some until it asks for more.

## The options

| option | verdict |
|---|---|
| The kernel's TLS | It needs the keys taken out in the same way, and the kernel that we test on lacks it. |
| A cipher with wider vectors | Go's seals 2.8 GB/s, and the processor could do several times that. We found no kept library in Go, and would not write a cipher. |
| **`crypto/tls`, with the headers followed beside it** | It keeps its buffers. |
| `crypto/tls`, given one whole record at a time | It tells what is held, and keeps its buffers. It served TLS 1.2 and ChaCha20 beside our framing, and was not measured alone. |
| Our own framing of TLS 1.3 with AES-GCM, after the library's handshake | 463 lines, of which about 150 are RFC 8446. An idle connection has no buffer, and an answer's head and body share a record. |

These are µs for each accept, in one profile each of three nodes on four saturated cores. Both still had a handshake for each proof.

| | records, with their copy | receiving | first touches of memory | in all | accepts a second |
|---|---|---|---|---|---|
| `crypto/tls` | 132 | 44 | 87 | 1,158 | 3,114 |
| our framing | 73 | 37 | 6 | 1,047 | 3,436 |

Other changes took plain HTTP from 677 to 635 between the two, and its first touches from 40 to 4. So about 70 µs are this change's.
With no handshakes, one pair at equal load gave 810 for plain HTTP and 952 for TLS with tokens. Sealing is 50 of the difference, and copying the text into its record 13.

## The traps of our own framing
- **A nonce must never be used twice,** and the library has used the server's key for its tickets. We do not assume how many. We open what it wrote, and count the records that open.
- **The key log is the only way to the keys.** One log for all connections would have to match them by the client's random number, which a client can copy from another. So each connection has a configuration and a log of its own.
- **A cloned configuration makes its own keys for tickets,** and no session would resume. So the clone comes from `GetConfigForClient`, which keeps the shared ones.
- **The library must not read past the client's last handshake record.** It is given one record at a time.
- A client may ask for new keys at any time. The reply goes ahead of the next answer, so a read never writes.

Its tests had `crypto/tls` as the client, with tickets, certificates and forged records. By hand we ran curl with all three suites and TLS 1.2, Node, and `openssl s_client` with key updates and resumption.

## Why it was taken out
We knew of no bug in it. But well-kept libraries do all that isn't particular to us, and the record layer of TLS is not particular to us.
- It took the keys from a log that is meant for debugging, and found its sequence number by trial. A change in a later Go could have made it use a nonce twice, which gives away the key that authenticates the records.
- Go's security fixes would not have reached it, and a scanner would not have known it. Nor would an operator's audit of the standard library have covered it.
- There were two record layers to test, and the client chose between them.

The price is the library's buffer in each idle connection, and some time. Three pairs of runs in turn, at load 3.2 with TLS and tokens, put that at 0 to 68 µs, and 38 on average.
Other work shared the machine, though not these cores. By then a proof seldom cost a handshake.

| | µs an accept | accepts a second | p99 of a commit, ms |
|---|---|---|---|
| our framing | 701, 733, 769 | 5,046, 4,799, 4,502 | 41, 41, 45 |
| `crypto/tls` | 769, 733, 815 | 4,791, 4,840, 4,384 | 48, 46, 55 |
