# why-test-races-monitor

Status: fixed.

**Found by** a full run of CI on a busy machine. It is a bug of two tests, and not of the product.

**How it showed.** `TestALauncherAsksWhyOfItsOwnSessions` failed once: `why` did not list the rejection that had just been answered.

**Cause.** The monitor sees a request after its answer, since it counts the answer's bytes and time. The test asked at once.

**Fix.** The test waits until the monitor has seen each request. Its assertions are unchanged.

**Siblings.** We put a sleep of 40 ms before the monitor, and ran the short tests of the command, the dashboard and the metrics. That test and `TestLookingUpShardsAndSessions` then failed. The dashboard's tests now wait for each 409 too.

**Cost.** None.

**Test.** Those two, which pass with that sleep.
