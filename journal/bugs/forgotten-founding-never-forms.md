# forgotten-founding-never-forms

Status: fixed.

**Found by** trying the fix for [vouched-founder-never-forms](vouched-founder-never-forms.md) on real processes, by a model.

**How it shows.** Node 0 loses its data just after the founding, and no running node has the map: the others had not yet heard, which takes about 0.1 s, or have all restarted before they had votes.
`cluster found` says that the cluster has been founded, and a vouch is refused or has no effect. The cluster has never served, so nothing is lost.

**Cause.** The note in node 0's memory, or a peer's log, shows a founding. But there is no map from which to begin the log again.

**Attempts.** Two were weighed, and not built.
- To found in spite of the note would found a second cluster where the first has served, its members are down, and the running nodes are new. The note would have to say that there was never a second voter.
  Even that would prove nothing once the directory had gone on at another host, where the note does not follow it.
- A restarted peer could show the first map from its log. But so would an old copy of its disk, and [such maps have misled nodes before](founders-old-disk-founds-again.md).

**Fix.** [All first members found the cluster together](../founding-together.md), so no log gets past its first map before a majority has that map on disk.
A note that shows only the first map no longer refuses the command. The other first members may have gone on, and the founder then relies on hearing of them, as it does with no note. The note of a first disk that had never been founded was of that kind too.

**Test.** `TestAFoundingThatOnlyTheFoundersNoteRemembers` in `internal/node`.
