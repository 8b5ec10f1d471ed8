# s3-copy-and-advice

Status: fixed.

**Found by** a tester, a model, which ran the AWS CLI 2.36.47, and mixed S3 with HTTP in one session.

| how it showed | cause and fix |
|---|---|
| `aws s3 cp` and `mv` between two objects got `NotImplemented`. | The CLI adds `x-amz-object-annotation-directive: EXCLUDE` by itself. No object has annotations, so the header is now accepted. |
| After a stale search, an S3 write was told to list the folder, which never helps. | The message took every prefix for a listing's. It now says to repeat the search. |
| After a stale listing of one level, the message said to list with no delimiter. That reads every object beneath the folder, and prunes the session in a large bucket. | It now allows the delimiter. |
| A request that was refused at admission, in the queue or by a holder's rate got 429 in JSON, and not 503 `SlowDown`. A reader of the code found this one. | Such refusals are sent in batches, with a ready-made body. S3's now get their own. |

**Tests.** `TestS3` in `internal/server/httpapi` for the first two, and `TestS3OverTheRateIsToldToSlowDown` for the last.
