# Waits that are not work

Chosen: **an answer looks at its own socket, and not at the poller's.**
