# dashboard-faint-tags

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** In the light scheme an amber tag had a contrast of 3.6 to 1, where small text needs 4.5.

**Cause.** A tag's background is tinted with its own colour, which lowers the contrast. The other four tones had 3.8 to 4.2.

**Fix.** All five are darker, and have at least 4.7.

**Test.** `TestEveryTagHasTheContrastThatSmallTextNeeds` in `internal/server/dashboard`, in Chromium.
