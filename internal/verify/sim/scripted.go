package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

// scripted names the ordinary tests that fail under some plants. Unlike a seed, such a test stays the same run when the product changes.
var scripted = map[string]string{
	"mark-hides-restart":                    "node TestMarkDoesNotHideThatItsNodeIsNoWitness",
	"old-mark-stands":                       "node TestMarkDoesNotHideThatItsNodeIsNoWitness",
	"broken-connection-keeps-mark":          "node TestMarkDoesNotHideThatItsNodeIsNoWitness",
	"cut-off-node-tells-nobody":             "node TestCopyThatOnlyAThirdNodeHasJustHeardOfRejects",
	"canvass-hides-renewal":                 "node TestCanvassBringsARenewalThatTheSessionHasForgotten",
	"canvass-misses-notice-in-hand":         "node TestCanvassBringsANotice",
	"node-that-canvass-missed-is-not-asked": "node TestCanvassBringsANotice",
	"holder-asks-only-its-own-node":         "node TestHolderAsksOnlyTheNodeOfItsFetch",
	"lone-absent-node-gets-no-time":         "node TestNodeThatIsJustBackIsHeardThoughItAloneIsAsked",
	"earlier-arrears-dropped":               "node TestAPartitionWithNoReplicaUpStopsNoOther",
	"arrears-released-early":                "node TestAPartitionWithNoReplicaUpStopsNoOther",
	"holder-whole-at-once":                  "consensus/holder TestAHolderThatIsWholeAgainCanFeedTheLogAlone",
	"denied-body-given-up":                  "node TestLastHoldersThatAreStartedDuringTheirRemovalPassOnOldVersions",
	"absent-holder-given-up":                "node TestLastHoldersThatAreStartedDuringTheirRemovalPassOnOldVersions",
	"purge-spares-pages":                    "node TestAPurgeLeavesNoContentInAnyFileOrCache",
	"purge-spares-segments":                 "node TestAPurgeLeavesNoContentInAnyFileOrCache",
	"purge-spares-log":                      "node TestAPurgeLeavesNoContentInAnyFileOrCache",
	"purge-spares-trash":                    "node TestAPurgeLeavesNoContentInAnyFileOrCache",
	"purged-version-from-cache":             "node TestAPurgeLeavesNoContentInAnyFileOrCache",
	"custody-ends-at-once":                  "node TestAnAbsentNodeKeepsTheOldVersionsThatTheOthersDoWithout",
	"rider-trusts-its-comparison":           "node TestNoWorkIsAcceptedAfterItsClaimIsCancelled",
	"parallel-merges-repeat":                "node TestCopiesOfAPutThatAreSentTogetherAreMergedOnce",
	"empty-part":                            "consensus/holder TestAMergedFeedHasTheEventsOfALogThatCarriesThem",
	"entry-applied-in-part":                 "consensus/holder TestAMergedFeedHasTheEventsOfALogThatCarriesThem",
	"bundle-deleted-before-its-time":        "consensus/holder TestBundlesStayUntilTheCutHasPassedTheirLifetime",
	"bundle-deleted-before-the-cut":         "consensus/holder TestBundlesStayUntilTheCutHasPassedTheirLifetime",
	"any-acknowledgement-counts":            "consensus/relay TestClaimsLeaveInOrderOnceAMajorityHasTheirPayloads",
	"claims-before-the-bundle":              "consensus/relay TestClaimsLeaveInOrderOnceAMajorityHasTheirPayloads",
	"payloads-out-of-order":                 "consensus/relay TestClaimsLeaveInOrderOnceAMajorityHasTheirPayloads",
	"move-ignores-newcomer":                 "core/cluster TestQuorumIsAMajorityBeforeAndAfterAMove",
	"record-outruns-a-partition":            "core/record TestPagesOfAnySizeGiveEachMatchOnceAndInOrder",
	"vote-below-the-bound":                  "core/rejoin TestEverySmallHistoryIsSafeAndHeals",
	"note-outlives-deputy":                  "core/rejoin TestNoSmallHistoryWithCleanStopsIsUnsafe",
	"folders-outlast-recent-writes":         "core/sequencer TestAClaimOnFoldersIsAnsweredWithTheirWrites",
	"unchecked-folders":                     "core/sequencer TestAClaimOnFoldersIsAnsweredWithTheirWrites",
	"list-of-writes-cut-short":              "core/sequencer TestAClaimOnTooManyWritesIsAnsweredWithNoneOfThem",
	"follower-misses-a-key":                 "core/sequencer TestANewLeaderKnowsEnoughOfSessions",
	"follower-misses-claimed-writes":        "core/sequencer TestANewLeaderKnowsEnoughOfSessions",
	"missed-claims-leave-horizon":           "core/sequencer TestANewLeaderKnowsEnoughOfSessions",
	"unchecked-read-set":                    "core/sequencer TestReadSetIsSentBackOnlyIfItWasWrittenSince",
	"decision-overtakes-relayed-fetch":      "core/sequencer TestReplicasGetTheEventsThatGatewaysAreToldOf",
	"skipped-payload-placed":                "core/sequencer TestReplicasGetTheEventsThatGatewaysAreToldOf",
	"hit-current-when-recorded":             "core/session TestAHitIsKnownToBeCurrentOnlyWhereItWasFound",
	"doubted-reset-leaves-session-pruned":   "core/session TestAResetMendsAPrunedSessionOnlyWithEveryLaterRead",
	"retirement-by-position":                "core/session TestMergingKeepsAFetchApartFromHeadsThatCrossedItsCommit",
	"ignored-withdrawal":                    "core/session TestStateAgreesWithTheModel",
	"ignored-bound":                         "gateway TestContract$/blind-add.txt",
	"blind-write-widens":                    "gateway TestContract$/blind-take.txt",
	"insert-on-newer-text":                  "gateway TestContract$/copies-and-inserts.txt",
	"own-read-of-source-counts":             "gateway TestContract$/copies-and-inserts.txt",
	"parallel-rejects":                      "gateway TestContract$/copies-and-inserts.txt",
	"unread-source-moved":                   "gateway TestContract$/copies-and-inserts.txt",
	"copy-is-newest":                        "gateway TestContract$/handoffs.txt",
	"copy-permits":                          "gateway TestContract$/handoffs.txt",
	"line-left-open":                        "gateway TestContract$/parts-take.txt",
	"part-edit-widens":                      "gateway TestContract$/parts-writes.txt",
	"kb9-lost-answer":                       "gateway TestContract$/parts.txt",
	"oldest-part-trusted":                   "gateway TestContract$/parts.txt",
	"echo-replaces-unshown":                 "gateway TestContract$/receipts-of-one-turn.txt",
	"diff-on-unsent-version":                "gateway TestContract$/receipts.txt",
	"unrecorded-refusal":                    "gateway TestContract$/rule01-refused-takes.txt",
	"index-on-newer-text":                   "gateway TestContract$/rule12-parallel-patches.txt",
	"earlier-memory-excused":                "gateway TestContract$/search.txt",
	"only-hits-checked":                     "gateway TestContract$/search.txt",
	"own-match-rejects":                     "gateway TestContract$/search.txt",
	"own-write-hides-match":                 "gateway TestContract$/search.txt",
	"replay-names-no-version":               "node TestAReplayedRefusalNamesAVersionThoughItsShardHasGoneToo",
	"unproved-fetch-is-final":               "node TestStaleReadCountsAgainIfItsFetchIsDroppedBehindCancelledReads",
	"fetch-sheds-grounds":                   "node TestOverwriteKeepsAStaleReadWhoseLaterFetchesAreAllUndone",
	"merge-forgets-fetch":                   "core/session TestAMergedRecordRestsOnTheFetchThatLetsItWrite",
	"echo-forgets-its-base":                 "node TestEchoWaitsForTheSlowNodeThatServedItsBase",
	"late-answer-outlives-its-base":         "node TestLate304RestsOnItsBaseThoughACommitHasEndedItsRecord",
	"fetch-names-no-node":                   "node TestCommitWaitsForItsFetchsNodeThoughAnotherHasForgottenItsAnswers",
	"handoff-outruns-cancellation":          "node TestAHandOffCarriesWhatACancellationBringsBack",
	"other-token-overtakes-notice":          "server/httpapi TestNoCommitOvertakesAKeptNotice",
	"unacknowledged-answer-permits":         "server/httpapi TestFirstFetchThatTheNetworkIsStillLosingPermitsNothing",
	"marks-follow-pages":                    "core/session TestALargeSessionIsReadBackWithEachGroundInItsPlace",
	"orphaned-notice-expires":               "node TestACancellationOutlivesItsNodeHoweverLongItsAgentThinks",
	"news-before-the-watch":                 "gateway/watchers TestEachWatcherIsWokenOnceAndOnlyByItsOwnEvents",
	"unanswered-news-dropped":               "gateway/watchers TestEachWatcherIsWokenOnceAndOnlyByItsOwnEvents",
	"unwatched-session":                     "gateway/watchers TestEachWatcherIsWokenOnceAndOnlyByItsOwnEvents",
	"joined-packets-pass-for-one":           "net/socket TestBytesThatWaitInAStalledProcessAreDatedByTheFirstOfThem",
	"group-dropped-early":                   "node TestAClosedGroupStillFeedsANodeThatIsBehind",
	"refetch-hides-lost-copy":               "node TestRetryWhoseCopyWasLostInARestartGainsNothingFromLaterReads",
	"any-rejection-ends-forgiven":           "node TestStaleReadThatNamesAnotherShardEndsNoForgivenRead",
	"kb8-first-byte-window":                 "net/socket TestPacketsThatCameBeforeOneLookAreDatedByTheFirstOfThem",
	"accept-forgets-other-copy":             "node TestAcceptSparesForgivenReadsWhileANodeHasAFirstCopy",
	"input-behind-a-wait-is-no-copy":        "server/httpapi TestRetryGainsNothingFromACopyThatLiesUnreadBehindADownload",
	"unread-key-is-no-copy":                 "server/httpapi TestRetryGainsNothingFromAPostThatNeverShowedItsKey",
	"stopping-node-is-a-witness":            "node TestStalePlanThatWasNeverRejectedDoesNotPassWhileANodeDrains",
	"restart-forgets-stray":                 "node TestRemovedNodeThatStillRunsIsMissedByNodesThatHaveStartedSince",
	"flood-ends-doubt-of-stream":            "server/httpapi TestTheDoubtOfAStreamOutlastsAFloodOfBrokenUploads",
	"restart-ends-doubt-of-stream":          "server/httpapi TestTheRestOfAStreamIsRejectedThoughEveryNodeHasRestarted",
	"first-disk-under-the-log":              "node TestTheFoundersFirstDiskTakesTheLogOfTheClusterThatItFounded",
	"second-founding":                       "node TestACommandCannotChangeTheSettingsOfAFirstDisk",
	"sleeper-joins-late":                    "node TestAQueryThatIsSlowToWaitMissesNoCommit",
	"overtaken-submission-placed":           "node TestACommitWithoutAKeyThatARelayPassesOnLateIsNotApplied",
	"deleted-match-overlooked":              "node TestADeletedMatchIsNoticedAmongVeryManyWrites",
	"kb10-node-dies-answering":              "node TestAFetchPermitsNoWriteIfItsNodeIsCutOffWhileItWritesTheAnswer",
	"outcome-dropped-early":                 "node TestALongRejectionIsReplayedWholeForAsLongAsItsKeyIsHeld",
	"swept-attachment":                      "node TestALongRejectionIsReplayedWholeForAsLongAsItsKeyIsHeld",
	"absent-node-passes-for-able":           "node TestANodeThatIsDownKeepsAnUpgradeOpenUntilItIsRemoved",
	"left-relay-placed-nothing":             "node TestAReadThatWasPlacedThroughALostRelayIsAnsweredByThatRecord",
	"unlisted-blob-forgotten":               "replica TestASearchFindsEveryUnlistedBlobSavedOrNot",
	"swap-beside-a-twin":                    "node TestAReplacedHostOfAPairElectsNoSecondLeader",
	"unfenced-twin":                         "node TestAReplacedHostOfAPairElectsNoSecondLeader",
	"search-of-several-positions":           "node TestAScanTakesAShardAsItStoodAtItsPosition",
	"unchecked-emptiness":                   "node TestATakePassesOverATaskThatIsOverAQuota",
	"late-verdict-backdates-fetch":          "node TestAnswerIsOverdueIfItsVerdictWasLate",
	"doubt-overlooks-own-write":             "node TestCommitInDoubtIsCheckedAgainstItsSessionsOwnWrite",
	"kept-view-ignores-tombstone":           "node TestKeptViewDoesNotTakeAPrunedNameForNew",
	"packed-reads-unclaimed":                "node TestAPackedReadMeetsAWriteAfterItsGatewayHasChecked",
	"unchecked-pack":                        "node TestAPackedReadMeetsAWriteAfterItsGatewayHasChecked",
	"written-read-stays-packed":             "node TestAPackedReadRejectsOnceItIsStale",
	"stale-read-packed":                     "node TestAPackedReadRejectsOnceItIsStale",
	"written-shard-stays-packed":            "node TestTheRecordHasEveryPackedRead",
	"old-read-packed-unchecked":             "gateway/sessioncache TestAPackIsCheckedAgainIfSomeWritesWereMissed",
	"gap-in-writes-overlooked":              "gateway/sessioncache TestAPackIsCheckedAgainIfSomeWritesWereMissed",
	"unheard-writes-ruled-out":              "gateway/sessioncache TestTheTableShowsEveryWrite",
	"unchecked-pack-brought-up":             "gateway/sessioncache TestAPackIsCheckedAgainIfSomeWritesWereMissed",
	"full-bucket-forgets-a-write":           "gateway/sessioncache TestTheTableShowsEveryWrite",
	"heard-write-overlooked":                "node TestALargeSetOfLooseReadsMeetsAWriteThatItsGatewayHasHeardOf",
	"unpacking-loses-a-read":                "core/session TestACompactSessionHasWhatAPlainOneDoes",
	"reset-spares-packed-reads":             "core/session TestACompactSessionHasWhatAPlainOneDoes",
	"receipt-misses-packed-read":            "core/session TestACompactSessionHasWhatAPlainOneDoes",
	"packed-read-counts-too-early":          "core/session TestACompactSessionHasWhatAPlainOneDoes",
	"record-keeps-unpacked-read":            "node TestTheRecordHasEveryPackedRead",
	"record-names-an-older-pack":            "node TestTheRecordHasEveryPackedRead",
	"stale-draft-confirmed":                 "node TestADraftedViewIsNotConfirmedIfItLacksARead",
	"confirmation-outlives-its-entry":       "gateway/sessioncache TestAConfirmationDoesNotRenewAnEntryThatHasChanged",
	"cutoff-spares-every-session":           "node TestKeptViewLearnsThatItsSessionWasPruned",
	"shared-tag-spares-a-session":           "gateway/sessioncache TestAnEntryOutlastsACutoffOnlyIfItsOwnEventWasSpared",
	"old-read-taken-for-current":            "node TestAMissAsksAboutTheReadsFromBeforeTheWritesThatItsGatewayHasHeardOf",
	"batch-overlooks-a-write":               "node TestManyChecksThatAreSentBackTakeFewCalls",
	"kept-view-outlives-prune":              "node TestKeptViewLearnsThatItsSessionWasPruned",
	"expired-history-kept":                  "node TestOldVersionsAreKeptForTheRetentionWhileTheDiskHasRoom",
	"early-sweep":                           "node TestOrphanBlobsAreSweptAndNamedOnesKept",
	"taken-twice":                           "node TestTakersWithFoldersOfTheirOwnGetEachShardOnce",
	"leader-rejects-parallel":               "node TestTheLeaderRejectsNoCommitForItsSessionsParallelWrite",
	"loss-spares-empty-session":             "node TestThePromisesHoldOnceTwoOfThreeMembersAreLost",
	"vouch-without-quarantine":              "node TestThePromisesHoldOnceTwoOfThreeMembersAreLost",
	"horizon-not-saved":                     "node TestTheRecordSaysWhereItEnds",
	"search-misses-unsaved-heads":           "replica TestASearchFindsEveryUnlistedBlobSavedOrNot",
	"unlisted-key-taken-for-new":            "replica TestAnswersAreRightWhenTombstonesAreInFiles",
	"past-chain-unlisted":                   "replica TestEveryKeptVersionIsFoundWhereverItIsStored",
	"forgotten-session-has-no-keys":         "replica TestReplicasAgreeOnSessionsAndKeys",
	"ignored-fingerprint":                   "replica TestReplicasAgreeOnSessionsAndKeys",
	"key-dropped-with-page":                 "replica TestReplicasAgreeOnSessionsAndKeys",
	"old-record-stays-in-page":              "replica TestReplicasAgreeOnSessionsAndKeys",
	"revival-dropped":                       "replica TestReplicasAgreeOnSessionsAndKeys",
	"revival-outlasts-pruning":              "replica TestReplicasAgreeOnSessionsAndKeys",
	"lost-last-answer-stands":               "server/http1 TestALastAnswerThatNeverArrivedIsLostThoughItsClientCloses",
	"shutdown-hides-unread-answer":          "server/http1 TestAShutdownHidesNoResetThatFollowsIt",
	"pipelined-answer-never-taken-back":     "server/http1 TestEachWatchedAnswerHasOneFate",
	"paused-node-stale-write":               "server/http1 TestRequestInAStallIsDatedExactlyAfterAnUploadInSeveralPackets",
	"unrecorded-hit":                        "server/httpapi TestASearchReplacesNoFetchAndPermitsNoWrite",
	"silent-cutoff":                         "server/httpapi TestAWaitEndsOnceACutoffHasPrunedItsSession",
	"blank-line-hides-pipelining":           "server/httpapi TestBlankLineHidesNoPipelinedCommit",
	"get-with-body-hides-pipelining":        "server/httpapi TestBodyOfAFetchHidesNoPipelinedCommit",
	"pipelined-during-download":             "server/httpapi TestBodyOfAFetchHidesNoPipelinedCommit",
	"invalid-accepted":                      "server/httpapi TestNoWriteLeavesAShardInvalid",
	"reused-file-keeps-salt":                "storage/blob TestAReusedFileHasOnlyItsNewRecordsAfterAPowerLoss",
	"skipped-blob-sync":                     "storage/blob TestPowerLossBeforeEveryDiskOperation",
	"bundle-acknowledged-unsynced":          "storage/bundles TestABundleIsAcknowledgedOnlyAfterItsSync",
	"skipped-log-sync":                      "storage/raftlog TestAStartBringsTheHighWaterUpToDate",
	"tombstones-deleted-early":              "storage/tombstone TestAPowerCutDuringAFlushLeavesTheFilesOfTheOneBefore",
	"damaged-tombstones-forgotten":          "storage/tombstone TestDamageIsNeverReadAsAbsentAndIsMended",
	"hole-closed-unfilled":                  "storage/tombstone TestDamageIsNeverReadAsAbsentAndIsMended",
	"lost-tombstones-read-as-absent":        "storage/tombstone TestDamageIsNeverReadAsAbsentAndIsMended",
}

var failedTest = regexp.MustCompile(`--- FAIL: (\S+)`)

// huntByTests runs a package's tests that match a pattern, with a plant as the only edit.
func (c *campaign) huntByTests(ctx context.Context, name, tests string) error {
	dir, err := os.MkdirTemp("", "readgate-sim")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	sources := newSources(ctx)
	if err := sources.activate([]string{name}); err != nil {
		return err
	}
	overlay, err := sources.writeOverlay(dir)
	if err != nil {
		return err
	}
	pkg, pattern, _ := strings.Cut(tests, " ")
	out, err := exec.CommandContext(ctx, "go", "test", "-vet=off", "-failfast", "-overlay", overlay, "-run", pattern, "readgate/internal/"+pkg).CombinedOutput()
	if failed := failedTest.FindAllSubmatch(out, -1); failed != nil {
		fmt.Fprintf(c.out, "%-40s %s %s\n", name, pkg, failed[len(failed)-1][1])
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: no test has a verdict: %w\n%.2000s", name, err, out)
	}
	return fmt.Errorf("%q did not find %s", tests, name)
}
