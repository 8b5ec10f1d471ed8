# vouched-founder-never-forms

Status: fixed.

**Found by** the independent test of the fixes for hosts, by a model.

**How it showed.** Node 0 lost its data within 0.3 s of the founding, which is sooner than in [wiped-founder-never-forms](wiped-founder-never-forms.md). Its status asked for a vouch. That succeeded, and the cluster never had a leader.

**Cause.** Node 0 was still the only voter. It resumed its seat with an empty log, which names no voters, and no leader could send it one.

**Fix.** On that vouch it begins the log again, from the latest map that its peers know, at a later index and term than any of them has. A cluster that has not formed has served nobody, so its partitions are empty there. The others get that state as any node does that is behind the cut.
At first that failed for the first 0.1 s, in which the peers knew the voters and no map. The founder now shows both at once.

**What lost.** Founding again at index 1 was not built. Nodes that hold entries or maps of the lost log would take the new one for a second history.

**Cost.** Nothing is stored or sent in a new form. The cluster starts in quarantine, as the status says, since the peers' word that it never formed may come from old disks.
If node 0 loses its data again before this second forming has copied its partitions, they cannot be made again from the log, and every node has to be emptied.

**Test.** `TestAClusterFormsOnTheVouchThatItsEmptiedFounderAsksFor` in `internal/node`.
