package readgate

// PurgesShard is the system's document that each purge writes, so that its version tells every node of the latest. It has no content.
var PurgesShard = SystemShard("purges")
