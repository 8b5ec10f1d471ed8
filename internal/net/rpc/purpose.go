package rpc

import (
	"cmp"
	"strconv"
)

// Purpose names what a frame is for, given its first byte, by which the transport counts traffic.
func Purpose(firstByte byte) string {
	kind := Kind(firstByte)
	if kind.IsReply() {
		return Purpose(byte(kind&^reply)) + "_reply"
	}
	return cmp.Or(kindNames[kind], "kind_"+strconv.Itoa(int(kind)))
}

var kindNames = map[Kind]string{
	beat:           "beat",
	failure:        "failure",
	probing:        "probe",
	alive:          "alive",
	Raft:           "raft",
	Heartbeat:      "heartbeat",
	HeartbeatReply: "heartbeat_reply",
	Refusal:        "refusal",
	Submission:     "submission",
	Verdicts:       "verdicts",
	Feed:           "feed",
	Subscribe:      "subscribe",
	Push:           "push",
	Command:        "command",
	Vouch:          "vouch",
	Found:          "found",
	View:           "view",
	Heads:          "heads",
	Revisions:      "revisions",
	History:        "history",
	News:           "news",
	Names:          "names",
	NodeNames:      "node_names",
	Search:         "search",
	Stage:          "stage",
	Staged:         "staged",
	Blob:           "blob",
	Pin:            "pin",
	Copy:           "copy",
	Turn:           "turn",
	TurnNews:       "turn_news",
	HotShards:      "hot_shards",
	Losers:         "losers",
	Queues:         "queues",
	Attachment:     "attachment",
	Hold:           "hold",
	Snapshot:       "snapshot",
	Spent:          "spent",
	Marks:          "marks",
	Advance:        "advance",
	Witness:        "witness",
	Ability:        "ability",
	Finalize:       "finalize",
	Rotation:       "rotation",
	Usage:          "usage",
	NodeUsage:      "node_usage",
	Record:         "record",
	NodeRecord:     "node_record",
	Demand:         "demand",
	Ping:           "ping",
	Survey:         "survey",
	SentSet:        "sent_set",
	Contents:       "contents",
	Rules:          "rules",
	Stake:          "stake",
	EmptyPast:      "empty_past",
	Pasts:          "pasts",
	Versions:       "versions",
	Observed:       "observed",
	Parcel:         "parcel",
	Returned:       "returned",
	Relay:          "relay",
	Relayed:        "relayed",
	Bundle:         "bundle",
	Stored:         "stored",
	Bundles:        "bundles",
	Doubts:         "doubts",
	RollCall:       "roll_call",
	Tally:          "tally",
	Plea:           "plea",
	Tokens:         "tokens",
	Places:         "places",
	Consult:        "consult",
	Deal:           "deal",
	Undeal:         "deal",
}
