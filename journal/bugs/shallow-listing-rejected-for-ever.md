# shallow-listing-rejected-for-ever

Status: fixed.

**Found by** the independent test of the fixes to listings, cancellations and charsets, by a model.

**How it showed.** After the fix of [first-page-forgives-listing](first-page-forgives-listing.md), an agent that listed one level of a folder with ten large subfolders was rejected however often it listed again.

**Cause.** One page of a level was made from up to eight pages of names, each recorded as a read, and all settled at the end. A session keeps eight records of a subject, so some were merged before they were settled, and replaced nothing.

**Fix.** The gateway makes the whole page under one record, at one position. That also makes the page true of one moment.

**Cost.** None.

**Test.** `TestAShallowListingOfManyLargeSubfoldersReplacesTheLast` in `internal/server/httpapi`.
