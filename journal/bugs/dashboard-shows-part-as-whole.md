# The dashboard shows part of a figure as the whole

Status: fixed.

**Found by** a model that used the dashboard of `42a5c23` as an operator would.

| how it showed | cause | fix |
|---|---|---|
| A fleet with a wrong token was `Healthy`, and its refused GETs were plotted as reads. | Every list was by session, and such a request has none. Reads were counted by their waits, whatever the answer. | Refusals are counted by kind and code, plotted and listed. More than a tenth makes the condition say so. |
| A PUT with a wrong `If-Match` was listed, and not plotted. | The plot had only verdicts. | It has a third line, and the first plot has all requests. |
| After a restart the plots had a step, and 8 failures read as 5. | A node keeps its figures in memory. Only a silent node was marked. | Seconds that lack a node are shaded, and counts from before a node's start say "at least". |
| A burst slid back a second at each pause of a node. | The number of seconds that had passed was rounded from a start that was not on a second. What came before the pause was also put after it. | A node notes when its latest second ended, and reports that age. |
| The fifth shard of a rejection found "None". | Three causes were kept. | Fifty are, and a search says how many rejections had more. |
| An expired token gave "This node does not answer". | The browser held the script's 401 back, to ask for a password. | A request with `X-Requested-With` gets no Basic challenge. |
| Searches for `Bob`, `bob ` or `pla` found nothing. | They were exact. | They ignore case and outer spaces, and list the shards whose names start so. |
| The advice for a carried read was only scope `commit`. | | It says to fetch again first, and when that scope is unsafe. |
| Latin-1, UTF-16 and long texts had one reason for no diff. | The page used the diff for agents, which must be of the stored bytes. | It decodes both versions first, and gives each reason apart. |

**Tests.** `whole_test.go` and `access_test.go` in `internal/server/dashboard`, in Chromium, cover TLS, a proxy's prefix and a password for a host that is not loopback by name.
Clocks that differ are covered without a browser, by `TestABurstStaysInItsSecondWhateverTheNodesClocks`.
