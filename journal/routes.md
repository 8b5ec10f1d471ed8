# What the other routes cost, on small and large inputs

Chosen: a replica keeps its **names in memory**, and heads and the arena keep each version's **date**. Left as they are: large shards, the export, search and the feed of changes.

## The problem

Only a plain GET and PUT had been profiled at length. So one client sent each other kind of request in turn to three nodes, which held 60,000 files of 0.2 to 12 KB in folders of a hundred.
The machine was busy, so only large factors count. A lone request pays for a whole round of Raft, which came to 1.3 ms of the nodes' CPU for a GET, and 3 to 6 ms for a PUT.

| request | the nodes' CPU | what takes it |
|---|---|---|
| a GET of 4 MB | 4 ms | |
| a small change to 4 MB, by PUT or by an append | 18 and 12 ms | |
| a rewrite of 1 MB and of 4 MB | 28 and 95 ms | a quarter is packing, and a fifth the first touch of new buffers |
| a search of 100 shards, and of 10,000 | 9 and 46 ms | |
| a page of changes that names 60,000 shards | 250 ms | |
| `import`, for each file | 210 µs, and 41 if it is unchanged | blobs, and first touches of the arena |
| `backup` and `export`, for each file | 27 and 85 µs | the export's client takes 340 more, in creating and syncing files |
| a listing of 1,000 whose page is kept | 2.3 ms | |
| **a listing of 100 whose page is not** | **5.8 to 7.4 ms** | 256 seeks in the database, at 13 µs each |
| **an S3 listing of 100 subfolders** | **45 to 62 ms** | the same, for up to eight pages |
| **an S3 listing of 1,000 objects** | **87 to 110 ms**, and 197 on twelve nodes | a question for each object's history |

## Names in memory

Names are spread over all partitions, so a listing looks at each, however small its folder. A folder in which agents create files, such as a queue of tasks, never has a kept page.

| option | |
|---|---|
| one table of names for the node | Not built. A listing would be one seek, but a partition could no longer be copied or dropped as a range of keys. |
| a Bloom filter of each partition's folders | Not built. It helps only folders of under a hundred names. |
| bringing a kept page up to date | Not built. It does nothing for a folder's first listing. |
| **a sorted copy of each partition's names, within a budget** | It serves every kind of listing, and costs a node that is never asked for one nothing. |

A listing of 100 now takes 3.3 ms, of which about 2 are its round, and one of 100 subfolders 17. Each is one run.

## Dates

S3 shows each object's date and size. The gateway asked a replica for each object's history, with a goroutine, often a call, and a read of the database under the replica's lock. A GET did the same for its one object.
A head now has the date of its version, and a listing asks each of a few nodes once. The arena has the date too, so a GET asks nobody.

These are single runs of `bench/s3` with 16 sessions, in µs of the nodes' CPU.

| | before | after |
|---|---|---|
| a listing of 1,000 on three nodes | 43,800 | 37,700 |
| the same on twelve | 104,800 | 73,500 |
| a GET on twelve, beyond a plain one | 254 | none |

I had expected more. What is left is spread evenly over recording a thousand reads, which an S3 listing has to do.
