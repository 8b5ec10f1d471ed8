# Whatever a node forgets, rejects

Chosen: **a node says what it cannot vouch for, and a commit that such a gap could bear on is judged by the reads from before it.**
