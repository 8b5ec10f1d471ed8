# Measurements

Every run on the quiet machine, oldest first. [The performance page](../docs/performance.md) has the method and the conclusions.
Unless a row says otherwise: `bench/compare`, 3 nodes on 12 cores, scope `commit`, the workload `peak`, 10 s after 3 s of warm-up.
Waits are in ms. "Node MB" is the largest process, and "disk MB" all nodes together. Each section had a fresh virtual machine.

## `b9617e0`: where we started
15 s after 5 s, at load 1, with no violation and no needless rejection.

| run | accepts/s | µs per accept | cores | p50 read | p99 read | p99 commit |
|---|---|---|---|---|---|---|
| the baseline, `a33ee10` | 7336 | 1441 | 10.6 | 21.6 | 1180 | 1438 |
| default | 7052 | 1087 | 7.7 | 8.3 | 15.4 | 20.4 |
| default, while profiled | 7147 | 1018 | | | 15.4 | 20.0 |
| `--procs 4` | 7067 | 976 | 6.9 | 8.7 | 20.8 | 29.7 |
| `--procs 3` | 7269 | 885 | 6.4 | 9.8 | 49.6 | 123.4 |
| floor, not checked | 7992 | 524 | 4.2 | 0.3 | 1.3 | 2.4 |

System calls took 31% of the CPU, the scheduler 15%, and applying the log 12%.
We concluded that the baseline could not hold the peak. That was wrong; see `8ed9850` below.

## `0d6681e`: with the governor of cores
No gain from the governor showed above the noise. At saturation system calls took 35%, of which writing answers was 21%.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| default | 1 | 8007 | 6989 | 9.2 | 23.3 | 43.2 | 1172 | 8.1 | 4.2 | 4854 | 11136 | 0 | 0 | 0 | 70 | 0 |
| default | 2 | 14224 | 12191 | 842 | 2991 | 3174 | 905 | 11.0 | 6.2 | 4880 | 12629 | 0 | 0 | 0 | 20 | 0 |
| default | 3 | 14600 | 12274 | 2875 | 6224 | 6349 | 908 | 11.1 | 6.3 | 4921 | 13761 | 0 | 0 | 0 | 50 | 0 |
| default | 4 | 14129 | 12083 | 4717 | 7894 | 8052 | 934 | 11.2 | 6.2 | 4972 | 15068 | 0 | 0 | 0 | 20 | 0 |
| procs12 | 1 | 7992 | 7146 | 8.3 | 14.8 | 51.6 | 1077 | 7.7 | 3.7 | 4845 | 11114 | 0 | 0 | 0 | 70 | 0 |
| procs12 | 3 | 16574 | 14458 | 2222 | 5106 | 5312 | 774 | 11.2 | 6.9 | 4869 | 12730 | 0 | 0 | 0 | 20 | 0 |
| procs3 | 1 | 7974 | 7161 | 12.1 | 70.8 | 227 | 969 | 6.9 | 4.6 | 4856 | 11112 | 0 | 0 | 0 | 20 | 0 |
| valkey | 0.25 | 1984 | 1753 | 49.6 | 202 | 396 | 3028 | 5.3 | 1.6 | 3827 | 10031 | 0 | 0 | 0 | 90 | 0 |
| valkey | 0.5 | 3661 | 3347 | 169 | 1495 | 2013 | 1407 | 4.7 | 2.1 | 4016 | 12067 | 0 | 0 | 0 | 40 | 0 |
| valkey | 0.75 | 3729 | 3269 | 2312 | 5208 | 5750 | 1359 | 4.4 | 2.0 | 4027 | 14089 | 0 | 0 | 0 | 60 | 0 |
| valkey | 1 | 3571 | 3150 | 4026 | 7439 | 7894 | 1306 | 4.1 | 1.9 | 4019 | 16004 | 0 | 0 | 0 | 60 | 0 |
| postgres | 0.25 | 2035 | 1790 | 9.5 | 153 | 325 | 3925 | 7.0 | 1.7 | 2874 | 17242 | 0 | 0 | 0 | 150 | 0 |
| postgres | 0.5 | 1637 | 1395 | 2604 | 5865 | 8213 | 3125 | 4.3 | 1.0 | 3408 | 19403 | 0 | 0 | 0 | 1010 | 1608 |
| postgres | 1 | 2596 | 2283 | 4908 | 8545 | 9249 | 2234 | 5.1 | 1.5 | 4126 | 21001 | 0 | 0 | 0 | 230 | 0 |

## `3639154`: the first look for cliffs
The rows from `peak` to `peak-task-resets` shared one cluster, as did the four kinds of write and the two of scope `session`.
A leader kill was also run, and its summary lost to a mistake in printing it.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8 cores | 1 | 8019 | 7176 | 13.9 | 34.7 | 83.0 | 909 | 6.5 | 4.3 | 4644 | 11211 | 0 | 0 | 0 | 20 | 0 |
| 6 cores | 1 | 8522 | 7559 | 51.6 | 1409 | 1651 | 735 | 5.5 | 4.5 | 4642 | 11281 | 0 | 0 | 3 | 20 | 0 |
| --memory 1GiB | 1 | 7991 | 7171 | 9.0 | 21.1 | 28.5 | 1255 | 9.0 | 4.2 | 935 | 10397 | 0 | 0 | 0 | 10 | 0 |
| session: peak | 1 | 7989 | 7236 | 8.5 | 16.0 | 45.8 | 990 | 7.1 | 4.0 | 4694 | 11298 | 0 | 0 | 0 | 20 | 0 |
| session: peak-working-set | 1 | 8008 | 5748 | 8.8 | 16.6 | 21.1 | 1263 | 7.2 | 4.1 | 4657 | 12211 | 0 | 0 | 0 | 10 | 0 |
| peak | 1 | 7994 | 7239 | 8.3 | 14.5 | 29.6 | 950 | 6.8 | 3.9 | 4648 | 11231 | 0 | 0 | 0 | 10 | 0 |
| peak-random-node | 1 | 7983 | 7174 | 8.1 | 25.3 | 37.6 | 917 | 6.5 | 4.2 | 4645 | 11742 | 0 | 0 | 0 | 20 | 0 |
| peak-new-connections | 1 | 8217 | 7263 | 187 | 1495 | 1752 | 1414 | 10.2 | 13.8 | 4630 | 12385 | 0 | 0 | 0 | 20 | 0 |
| peak-rewrites | 1 | 6693 | 5230 | 544 | 2222 | 2604 | 1889 | 9.8 | 3.4 | 4759 | 17024 | 0 | 0 | 0 | 60 | 0 |
| peak-wide-reads | 1 | 105 | 63 | 9.5 | 2312 | 4358 | 86158 | 5.4 | 3.6 | 4761 | 16749 | 0 | 0 | 0 | 180 | 0 |
| peak-popular | 1 | 7996 | 7311 | 8.8 | 34.7 | 86.3 | 1022 | 7.4 | 4.1 | 4761 | 17564 | 0 | 0 | 0 | 60 | 0 |
| peak-task-resets | 1 | 7984 | 7134 | 8.5 | 23.8 | 29.6 | 987 | 7.0 | 4.2 | 4764 | 18212 | 0 | 0 | 0 | 50 | 0 |
| peak-content | 1 | 7988 | 7082 | 8.0 | 15.7 | 40.7 | 951 | 6.7 | 4.3 | 4670 | 11232 | 0 | 0 | 0 | 30 | 0 |
| peak-append | 1 | 8010 | 7161 | 8.0 | 15.7 | 18.0 | 752 | 5.3 | 3.7 | 4644 | 11581 | 0 | 0 | 0 | 20 | 0 |
| peak-edits | 1 | 7997 | 7247 | 7.8 | 15.7 | 17.3 | 829 | 6.0 | 3.9 | 4661 | 12144 | 0 | 0 | 0 | 10 | 0 |
| peak-delete | 1 | 7992 | 7222 | 7.4 | 29.6 | 43.2 | 1007 | 7.2 | 3.8 | 4867 | 13611 | 0 | 0 | 0 | 30 | 0 |
| 12 nodes | 1 | 7930 | 7132 | 17.0 | 46.7 | 97.2 | 1433 | 10.2 | 4.1 | 2342 | 11316 | 0 | 0 | 0 | 30 | 0 |
| 24 nodes | 1 | 7485 | 6754 | 52.6 | 778 | 1133 | 1645 | 11.1 | 3.8 | 1579 | 10903 | 0 | 0 | 0 | 20 | 0 |

## `c13be1e`
The disk wrote 326 MB/s, and took 0.28 ms for a synced write of 16 KB. Rewrites did far better on a fresh cluster than on the used one above.
We suspect the disk, which all nodes share, and did not confirm it.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| leader killed at 10 s of 40 and restarted at 20 (ready 10.3 s later) | 1 | 7999 | 7113 | 10.8 | 793 | 1047 | 1124 | 7.9 | 4.3 | 5258 | 13051 | 0 | 0 | 7 | 240 | 689 |
| peak | 1 | 7962 | 7140 | 9.5 | 18.4 | 47.6 | 1081 | 7.7 | 4.3 | 5109 | 11187 | 0 | 0 | 0 | 10 | 0 |
| peak | 1 | 7992 | 7149 | 9.4 | 25.3 | 34.0 | 989 | 7.0 | 4.3 | 5139 | 11886 | 0 | 0 | 0 | 10 | 0 |
| peak | 1.5 | 11986 | 10781 | 12.4 | 39.9 | 109 | 862 | 9.2 | 5.7 | 5120 | 12894 | 0 | 0 | 0 | 40 | 0 |
| peak | 2 | 12323 | 10892 | 1251 | 4107 | 4272 | 1022 | 11.1 | 5.8 | 5300 | 13692 | 0 | 0 | 0 | 40 | 0 |
| peak | 3 | 15438 | 13243 | 2604 | 5638 | 5865 | 834 | 11.0 | 6.6 | 5277 | 15023 | 0 | 0 | 0 | 40 | 0 |
| peak-wide-reads | 1 | 95 | 60 | 10.8 | 2763 | 5312 | 95769 | 5.7 | 4.1 | 5079 | 10562 | 0 | 0 | 0 | 230 | 0 |
| peak-idle (55003 connections counted; 4 parts; 15 s after 20) | 1 | 8017 | 7152 | 9.2 | 20.8 | 25.8 | 1057 | 7.6 | 7.7 | 5191 |  | 0 | 0 | 0 | 10 | 0 |
| peak-rewrites (fresh cluster) | 1 | 7988 | 7165 | 9.5 | 27.9 | 73.7 | 1142 | 8.1 | 3.9 | 5132 | 14937 | 0 | 0 | 0 | 20 | 0 |
| peak-many-shards (2M shards of 2-15 KB: 2-50 KB does not fit the disk) | 1 | 7997 | 7884 | 16.0 | 294 | 523 | 1320 | 10.4 | 4.0 | 5377 | 45352 | 0 | 0 | 0 | 40 | 0 |

## `460e355`: huge pages, and the baseline under a leader kill
The baseline's histories had 8,698,363 and 8,191,627 requests.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| leader killed at 10 s of 40 and restarted at 20 (ready 6.1 s later) | 1 | 7992 | 7133 | 9.0 | 27.9 | 51.6 | 994 | 7.0 | 3.9 | 5284 | 13018 | 0 | 0 | 0 | 80 | 544 |
| huge pages on (default) | 1 | 7993 | 7194 | 8.5 | 15.4 | 39.9 | 885 | 6.3 | 3.8 | 5112 | 11214 | 0 | 0 | 0 | 60 | 0 |
| huge pages on (default) | 1.5 | 11965 | 10566 | 9.7 | 33.3 | 66.7 | 774 | 8.1 | 5.0 | 5126 | 12411 | 0 | 0 | 0 | 20 | 0 |
| huge pages off | 1 | 7991 | 7117 | 8.6 | 16.3 | 55.8 | 965 | 6.8 | 3.8 | 5099 | 11194 | 0 | 0 | 0 | 20 | 0 |
| huge pages off | 1.5 | 11987 | 10875 | 10.8 | 36.1 | 101 | 831 | 9.0 | 5.3 | 5129 | 12399 | 0 | 0 | 0 | 20 | 0 |
| baseline: 3 nodes; 120 s; leader killed (ready after 19.3 s) | 1 | 7998 | 7123 | 7.5 | 352 | 638 | 1249 | 8.9 | 4.0 | 5331 | 19529 | 0 | 0 | 0 | 330 | 1632 |
| baseline: 6 nodes; 120 s; leader killed (ready after 19.4 s) | 1 | 7491 | 6602 | 83.0 | 13211 | 13475 | 1680 | 11.0 | 4.0 | 5161 | 20922 | 0 | 0 | 10 | 370 | 825 |

## `8e081a4`: the alternatives at low loads
The floor was this machine's first run, and so may be too slow.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| floor | 1 | 7995 | 7995 | 0.3 | 7.1 | 12.9 | 653 | 5.2 | 5.1 | 5738 | 0 | 0 |  |  | 50 | 0 |
| floor | 3 | 24659 | 24659 | 0.6 | 421 | 493 | 368 | 9.0 | 9.5 | 8079 | 0 | 0 |  |  | 40 | 0 |
| floor | 6 | 32874 | 32874 | 3719 | 4908 | 4908 | 362 | 11.9 | 11.8 | 10946 | 0 | 0 |  |  | 20 | 0 |
| valkey | 0.1 | 799 | 697 | 8.1 | 17.7 | 18.0 | 4850 | 3.3 | 1.2 | 3702 | 9474 | 0 | 0 | 0 | 30 | 0 |
| valkey | 0.25 | 2021 | 1821 | 69.4 | 876 | 1251 | 2910 | 5.3 | 1.5 | 3830 | 10124 | 0 | 0 | 0 | 330 | 0 |
| postgres | 0.1 | 799 | 697 | 3.4 | 89.8 | 150 | 7826 | 5.4 | 1.3 | 2746 | 15621 | 0 | 0 | 0 | 140 | 0 |
| postgres | 0.25 | 1997 | 1739 | 6.7 | 128 | 194 | 3803 | 6.6 | 1.7 | 2750 | 17573 | 0 | 0 | 0 | 150 | 0 |
| etcd | 0.1 | 798 | 696 | 6.9 | 232 | 664 | 11255 | 7.8 | 1.0 | 3616 | 14412 | 0 | 0 | 0 | 40 | 0 |
| etcd | 1 | 1744 | 1446 | 4358 | 9068 | 10837 | 5209 | 7.5 | 1.0 | 4737 | 13994 | 0 | 0 | 0 | 90 | 0 |
| peak-new-connections | 1 | 7985 | 7199 | 12.9 | 34.0 | 57.0 | 1385 | 9.9 | 13.8 | 5134 | 11177 | 0 | 0 | 0 | 30 | 0 |
| 8 cores | 1 | 7993 | 7154 | 9.0 | 24.8 | 42.3 | 805 | 5.7 | 4.0 | 5117 | 11202 | 0 | 0 | 0 | 30 | 0 |

## `8ed9850`: three alternating rounds
Until now each machine's first run had been slow, with long waits for the host's CPUs. We guessed at the first touch of the virtual machine's
memory, and from here on wrote to most of it before measuring. The baseline then held the peak in all three rounds.
Valkey did much worse than at `0d6681e`, and both alternatives stalled for seconds; we did not find out why.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 1 | 8008 | 7115 | 6.9 | 14.2 | 35.4 | 1203 | 8.5 | 3.9 | 4911 | 11265 | 0 | 0 | 0 | 10 | 0 |
| baseline | 3 | 13170 | 11445 | 2991 | 6605 | 6872 | 966 | 11.0 | 5.5 | 4969 | 12673 | 0 | 0 | 0 | 30 | 0 |
| valkey | 1 | 1712 | 1517 | 2933 | 9068 | 9816 | 2754 | 4.1 | 1.0 | 3907 | 10227 | 0 | 0 | 0 | 540 | 0 |
| postgres | 1 | 5556 | 4712 | 2503 | 4812 | 5208 | 2068 | 9.7 | 3.0 | 3757 | 21359 | 0 | 0 | 0 | 190 | 0 |
| readgate | 1 | 7988 | 7212 | 8.6 | 16.0 | 39.9 | 896 | 6.4 | 4.0 | 5119 | 11209 | 0 | 0 | 0 | 10 | 0 |
| readgate | 1.25 | 9995 | 9041 | 8.8 | 22.9 | 35.4 | 766 | 6.9 | 4.4 | 5141 | 12066 | 0 | 0 | 0 | 20 | 0 |
| readgate | 1.5 | 11986 | 10698 | 9.4 | 27.3 | 52.6 | 739 | 7.9 | 4.9 | 5111 | 12934 | 0 | 0 | 0 | 30 | 0 |
| readgate | 2 | 16180 | 14663 | 21.1 | 300 | 412 | 740 | 10.8 | 6.4 | 5271 | 14451 | 0 | 0 | 0 | 20 | 0 |
| readgate | 3 | 17874 | 15477 | 1787 | 4534 | 4717 | 724 | 11.2 | 6.9 | 5304 | 15980 | 0 | 0 | 0 | 40 | 0 |
| baseline | 1 | 8004 | 7184 | 8.1 | 20.3 | 44.0 | 1316 | 9.4 | 4.3 | 4919 | 11286 | 0 | 0 | 0 | 20 | 0 |
| baseline | 3 | 11500 | 9735 | 3646 | 7293 | 7588 | 1139 | 11.0 | 5.2 | 4986 | 12574 | 0 | 0 | 0 | 30 | 0 |
| valkey | 1 | 877 | 811 | 1787 | 16426 | 17090 | 3566 | 2.8 | 0.6 | 3912 | 9874 | 0 | 0 | 0 | 2140 | 12040 |
| postgres | 1 | 3012 | 2591 | 1651 | 7150 | 7739 | 2109 | 5.4 | 1.5 | 3458 | 18812 | 0 | 0 | 0 | 2420 | 0 |
| readgate | 1 | 8001 | 7250 | 8.3 | 13.4 | 53.7 | 851 | 6.1 | 3.8 | 5107 | 11226 | 0 | 0 | 0 | 90 | 0 |
| readgate | 1.25 | 9991 | 8997 | 8.8 | 21.6 | 33.3 | 797 | 7.1 | 4.4 | 5129 | 12095 | 0 | 0 | 0 | 20 | 0 |
| readgate | 1.5 | 11988 | 10752 | 9.7 | 27.9 | 60.4 | 773 | 8.3 | 5.1 | 5113 | 12942 | 0 | 0 | 0 | 10 | 0 |
| readgate | 2 | 16508 | 14799 | 65.4 | 1047 | 1156 | 753 | 11.1 | 6.5 | 5291 | 14429 | 0 | 0 | 0 | 20 | 0 |
| readgate | 3 | 18004 | 15732 | 1860 | 4717 | 4812 | 709 | 11.1 | 7.0 | 5307 | 15959 | 0 | 0 | 0 | 30 | 0 |
| baseline | 1 | 8014 | 7226 | 7.4 | 14.8 | 35.4 | 1212 | 8.7 | 4.0 | 4901 | 11264 | 0 | 0 | 0 | 10 | 0 |
| baseline | 3 | 12633 | 11040 | 3646 | 7010 | 7293 | 1007 | 11.1 | 5.4 | 4978 | 12620 | 0 | 0 | 0 | 20 | 0 |
| valkey | 1 | 1458 | 1239 | 2359 | 10012 | 10837 | 2995 | 3.7 | 0.9 | 3944 | 10077 | 0 | 0 | 0 | 4630 | 5000 |
| postgres | 1 | 3013 | 2608 | 1251 | 6872 | 7588 | 1961 | 5.1 | 1.5 | 3356 | 18983 | 0 | 0 | 0 | 2220 | 548 |
| readgate | 1 | 8020 | 7301 | 8.5 | 15.7 | 34.0 | 872 | 6.3 | 3.9 | 5102 | 11214 | 0 | 0 | 0 | 30 | 0 |
| readgate | 1.25 | 9997 | 8911 | 8.8 | 17.3 | 26.3 | 795 | 7.0 | 4.5 | 5120 | 12073 | 0 | 0 | 0 | 20 | 0 |
| readgate | 1.5 | 11999 | 10846 | 9.9 | 25.8 | 50.6 | 775 | 8.4 | 5.2 | 5118 | 13139 | 0 | 0 | 0 | 30 | 0 |
| readgate | 2 | 16535 | 14851 | 23.8 | 733 | 842 | 730 | 10.8 | 6.5 | 5305 | 14496 | 0 | 0 | 0 | 20 | 0 |
| readgate | 3 | 17310 | 14987 | 2136 | 5006 | 5106 | 744 | 11.1 | 6.9 | 5308 | 15998 | 0 | 0 | 0 | 20 | 0 |

## `2e3f98a`: failure, a hot shard, more nodes and fewer cores
The host was busy: in the first two groups the CPUs waited 126 s and 70 s for it, against 1 to 14 s above.
The leader was killed at 10 s of 40, and started again at 20 s.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | given up | violations | needless | gap ms | failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| leader killed (ready after 4.6 s) | 1 | 7990 | 7137 | 9.5 | 31.4 | 59.3 | 990 | 7.0 | 4.0 | 5257 | 13087 | 0 | 0 | 5 | 100 | 705 |
| leader killed (ready after 4.6 s) | 1 | 7997 | 7093 | 8.8 | 31.4 | 59.3 | 948 | 6.7 | 4.0 | 5272 | 13106 | 0 | 0 | 1 | 100 | 611 |
| leader killed (ready after 4.5 s) | 1 | 7994 | 7112 | 8.6 | 27.3 | 48.6 | 944 | 6.7 | 4.0 | 5253 | 13094 | 0 | 0 | 1 | 90 | 596 |
| peak (15 s) | 1 | 7997 | 7263 | 9.2 | 24.3 | 49.6 | 950 | 6.9 | 3.9 | 5140 | 11662 | 0 | 0 | 0 | 20 | 0 |
| hot-peak (15 s; all groups) | 1 | 8056 | 7240 | 8.6 | 20.7 | 41.5 | 898 | 6.5 | 3.9 | 5102 | 12488 | 0 | 0 | 0 | 20 | 0 |
| 12 nodes | 1 | 7994 | 7128 | 19.1 | 48.6 | 99.2 | 1430 | 10.2 | 4.3 | 2163 | 11353 | 0 | 0 | 0 | 30 | 0 |
| 24 nodes | 1 | 7797 | 7033 | 123 | 1026 | 1251 | 1591 | 11.1 | 4.2 | 1443 | 10816 | 0 | 0 | 1 | 30 | 0 |
| 6 cores | 1 | 7994 | 7297 | 19.9 | 156 | 332 | 760 | 5.5 | 4.6 | 5092 | 11276 | 0 | 0 | 0 | 10 | 0 |

## `0e97ed9`: eight cores, and the sequencer alone
`go test -run '^$' -bench TenReadCommits ./internal/core/sequencer` gave 293,848, 309,546 and 316,843 commits/s. It leaves out Raft and the network.

| run | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | violations |
|---|---|---|---|---|---|---|---|---|
| 8 cores | 7993 | 7150 | 8.6 | 22.4 | 30.2 | 806 | 5.7 | 0 |
| 8 cores | 7994 | 7129 | 8.6 | 22.4 | 31.4 | 801 | 5.7 | 0 |
| 8 cores | 8014 | 7093 | 8.5 | 20.7 | 32.0 | 793 | 5.6 | 0 |

## `ea774c1`: single runs
10 s after 4 s. An empty cell was not kept.

| run | attempts/s | accepts/s | p99 read | p99 commit | µs per accept |
|---|---|---|---|---|---|
| load 1, on a busy host | 7908 | 6911 | 2710 | 2933 | 1126 |
| load 3, on a busy host | 18738 | 16230 | 5528 | 5638 | 629 |
| 5 cores | 7942 | 7046 | 326 | 534 | 610 |
| 6 cores | 7979 | 7158 | 39 | 67 | 653 |
| peak-wide-reads | 95 of 120 | | 3505 | 5983 | |
| peak-new-connections | | 7260 | 31 | 35 | 956 |
| peak-popular | | 7321 | 21 | 26 | 617 |
| peak-rewrites | 7160 | | 826 | 1382 | 1295 |
| 12 nodes | | 7127 | 36 | 58 | 1300 |
| 24 nodes | | 7344 | 64 | 176 | 1406 |

## `4eda9f7` against `6b01f96`
"Old" is `6b01f96`, and every other row is `4eda9f7`, whose swarm drove both. 12 s after 8 s. No run had a violation or gave up a request.
"CPU wait" is how long the machine's CPUs waited for the host's, in all; "same" means that the figure above covers this row too.
The three rounds had seeds 1 to 3, and each round's four loads shared a cluster.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | needless | gap ms | failed tries | CPU wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 1 | 8001 | 7118 | 8.0 | 15.7 | 20.0 | 859 | 6.1 | 3.8 | 5129 | 11730 | 0 | 20 | 0 | 0.5 |
| new | 1 | 8001 | 7006 | 10.0 | 18.1 | 22.0 | 810 | 5.7 | 3.7 | 5132 | 11671 | 0 | 20 | 0 | 25 |
| new | 1.5 | 11828 | 10657 | 14.3 | 211 | 346 | 722 | 7.7 | 4.8 | 5211 | 12924 | 0 | 40 | 0 | same |
| new | 2 | 15706 | 13640 | 2095 | 4107 | 4189 | 819 | 11.2 | 6.9 | 5366 | 14329 | 0 | 30 | 0 | same |
| new | 3 | 18117 | 15986 | 3175 | 6476 | 6606 | 705 | 11.3 | 7.2 | 5395 | 16174 | 0 | 20 | 0 | same |
| old | 1 | 8003 | 7090 | 8.5 | 15.4 | 18.4 | 922 | 6.5 | 4.2 | 5124 | 11740 | 0 | 30 | 0 | 1.0 |
| new | 1 | 8003 | 7104 | 8.7 | 17.0 | 21.2 | 741 | 5.3 | 3.6 | 5135 | 11681 | 0 | 10 | 0 | 5.0 |
| new | 1.5 | 12004 | 10949 | 13.2 | 47.7 | 103 | 750 | 8.2 | 5.1 | 5208 | 12897 | 0 | 40 | 0 | same |
| new | 2 | 15219 | 12928 | 1203 | 3175 | 3303 | 878 | 11.4 | 6.8 | 5392 | 14146 | 0 | 30 | 0 | same |
| new | 3 | 16547 | 14262 | 4107 | 7439 | 7588 | 802 | 11.4 | 7.1 | 5356 | 15746 | 0 | 30 | 0 | same |
| old | 1 | 7997 | 7225 | 8.2 | 20.4 | 25.8 | 863 | 6.2 | 4.0 | 5141 | 11700 | 0 | 10 | 0 | 0.8 |
| new | 1 | 7998 | 7202 | 9.4 | 17.7 | 22.0 | 754 | 5.4 | 3.6 | 5131 | 11686 | 0 | 20 | 0 | 4.3 |
| new | 1.5 | 11998 | 10837 | 11.7 | 30.2 | 59.3 | 677 | 7.3 | 4.7 | 5182 | 13076 | 0 | 30 | 0 | same |
| new | 2 | 15500 | 13555 | 1382 | 3238 | 3437 | 810 | 11.0 | 6.7 | 5364 | 14462 | 0 | 40 | 0 | same |
| new | 3 | 15748 | 13611 | 5313 | 8546 | 8716 | 836 | 11.4 | 6.9 | 5399 | 15878 | 0 | 20 | 0 | same |
| 6 cores | 1 | 8002 | 7098 | 11.9 | 23.4 | 27.9 | 649 | 4.6 | 3.9 | 5110 | 11694 | 0 | 20 | 0 | 0.3 |
| 6 cores | 1 | 7998 | 7349 | 12.9 | 26.3 | 31.5 | 657 | 4.8 | 4.1 | 5141 | 11730 | 0 | 10 | 0 | 74 |
| 6 cores | 1 | 7145 | 6365 | 19.6 | 1382 | 1685 | 804 | 5.1 | 3.9 | 5127 | 11690 | 0 | 30 | 0 | same |
| leader killed, 30 s (ready after 5.9 s) | 1 | 7978 | 7066 | 24.8 | 283 | 494 | 904 | 6.4 | 4.0 | 5186 | 12529 | 0 | 90 | 679 | 414 |
| leader killed, 30 s (ready after 3.2 s) | 1 | 8005 | 7083 | 8.9 | 22.9 | 32.1 | 696 | 4.9 | 3.4 | 5201 | 12562 | 0 | 60 | 614 | 75 |

Single runs on another machine had suggested 560 to 650 µs and a ceiling near 21,600 accepts/s. Neither showed here.
Load 2 was worse than at `8ed9850`, so we suspected a regression, and ran both builds at loads 1.25 and 2 below. That one pair shows none.

## `4eda9f7`: a hot shard, other shapes, and more runs of the above
As above. The rows from `peak-random-node` to `peak-rewrites` shared one cluster.

| run | load | attempts/s | accepts/s | p50 read | p99 read | p99 commit | µs per accept | cores | swarm cores | node MB | disk MB | needless | gap ms | failed tries | CPU wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| peak, 30 s | 1 | 8000 | 7057 | 8.2 | 16.4 | 20.4 | 684 | 4.8 | 3.3 | 5119 | 12486 | 0 | 30 | 0 | 0.7 |
| hot-peak, 60 s, all groups | 1 | 8064 | 7137 | 8.9 | 47.7 | 191 | 760 | 5.4 | 3.4 | 5295 | 14106 | 0 | 30 | 0 | 1.4 |
| peak, 30 s | 1 | 8003 | 7167 | 8.7 | 17.0 | 21.2 | 709 | 5.1 | 3.5 | 5127 | 12522 | 0 | 30 | 0 | 1.3 |
| hot-peak, 60 s, all groups | 1 | 8068 | 7177 | 9.2 | 1007 | 1467 | 778 | 5.6 | 3.5 | 5273 | 13994 | 0 | 70 | 0 | 2.3 |
| old | 1.25 | 10022 | 9032 | 8.9 | 19.2 | 25.8 | 862 | 7.8 | 4.7 | 5119 | 12107 | 0 | 30 | 0 | 3.8 |
| old | 2 | 15694 | 14081 | 24.8 | 503 | 626 | 765 | 10.8 | 6.6 | 5139 | 14375 | 0 | 30 | 0 | same |
| new | 1.25 | 9996 | 8925 | 10.0 | 18.8 | 22.9 | 688 | 6.1 | 4.0 | 5114 | 12090 | 0 | 20 | 0 | 3.3 |
| new | 2 | 16037 | 14578 | 20.4 | 228 | 332 | 721 | 10.5 | 6.8 | 5150 | 13922 | 0 | 30 | 0 | same |
| scope session | 1 | 7990 | 7174 | 8.5 | 17.0 | 21.2 | 743 | 5.3 | 3.5 | 5143 | 11791 | 0 | 20 | 0 | 0.7 |
| peak-random-node | 1 | 8003 | 7062 | 10.0 | 18.8 | 23.9 | 695 | 4.9 | 3.6 | 5130 | 11676 | 0 | 10 | 0 | 36 |
| peak-new-connections | 1 | 7987 | 7213 | 20.4 | 54.8 | 150 | 1136 | 8.2 | 13.9 | 5117 | 12548 | 0 | 30 | 0 | same |
| peak-popular | 1 | 8003 | 7155 | 8.9 | 20.0 | 24.3 | 769 | 5.5 | 3.6 | 5298 | 13439 | 0 | 20 | 0 | same |
| peak-wide-reads | 1 | 118 | 76 | 4.9 | 7.7 | 1180 | 58885 | 4.5 | 3.3 | 5285 | 13559 | 0 | 190 | 0 | same |
| peak-rewrites | 1 | 7862 | 6960 | 8.5 | 50.6 | 242 | 1012 | 7.0 | 3.3 | 5327 | 20065 | 0 | 110 | 0 | same |
| 12 nodes | 1 | 7985 | 7120 | 13.2 | 24.8 | 47.7 | 1353 | 9.6 | 3.8 | 2741 | 11760 | 0 | 20 | 0 | 2.6 |
| 24 nodes | 1 | 7988 | 7163 | 32.1 | 136 | 301 | 1502 | 10.8 | 4.0 | 1817 | 11162 | 1 | 50 | 0 | 1.2 |
| leader killed, 30 s (ready after 2.7 s) | 1 | 7998 | 7204 | 8.9 | 18.8 | 24.8 | 724 | 5.2 | 3.6 | 5202 | 12561 | 1 | 70 | 524 | 1.1 |
| 6 cores | 1 | 7994 | 7128 | 11.2 | 22.5 | 26.9 | 626 | 4.5 | 3.8 | 5127 | 11721 | 0 | 20 | 0 | 0.3 |
| new | 1.25 | 10007 | 9117 | 11.5 | 20.0 | 23.9 | 712 | 6.5 | 4.3 | 5133 | 12116 | 0 | 10 | 0 | 21 |

In `hot-peak` the other agents had 7,127 and 7,167 accepts/s, at 46 / 86 and 987 / 1,252 ms. The hot writers had 10.3 and 10.0, at 6.5 and 6.6 attempts each.
We cut the runs of `peak` to 30 s to save time, which was a mistake: the pair cannot tell whether the hot shard or the longer run made the others wait.

## `e387b33`: on the development machine, while it was idle
60 s after 8 s, alternating, not checked. The peak costs about a fifth less here than `4eda9f7` did on the machine above.

| run | accepts/s | µs per accept | cores | p99 read | p99 commit |
|---|---|---|---|---|---|
| `peak` | 7139 | 581 | 4.15 | 14.0 | 17.7 |
| `hot-peak`, the other agents | 7104 | 634 | 4.51 | 14.8 | 19.2 |
| `peak` | 7133 | 624 | 4.45 | 16.7 | 23.9 |
| `hot-peak`, the other agents | 7053 | 572 | 4.04 | 13.7 | 18.1 |

## `70f12f8`: the log in segments, against `a1e11cc`
Alternating, after 8 s of warm-up. No violation, no needless rejection, and no busy host. `hot-peak` is the other agents'.

| run | build | accepts/s | p99 read | p99 commit | µs per accept | node MB | disk MB |
|---|---|---|---|---|---|---|---|
| `peak`, 60 s | old | 7182, 7156, 7178 | 20.8, 54.8, 39.1 | 25.8, 180, 68.1 | 805, 807, 709 | 5326, 5274, 5285 | 13853, 13929, 14003 |
| | new | 7105, 7082, 7170 | 16.7, 16.1, 16.4 | 20.4, 20.0, 20.4 | 765, 739, 736 | 5056, 5066, 5037 | 12615, 12633, 12678 |
| scope `session`, 40 s | old | 7068, 7130, 7141 | 24.8, 17.4, 46.8 | 32.1, 21.2, 78.3 | 792, 762, 747 | 5160, 5150, 5158 | 13316, 13298, 13640 |
| | new | 7127, 7106, 7025 | 19.6, 16.1, 16.7 | 23.4, 20.0, 20.8 | 876, 751, 784 | 5071, 5036, 5044 | 12395, 12519, 12429 |
| `hot-peak`, 60 s | new | 7135, 7123, 7171 | 17.7, 16.7, 16.7 | 21.2, 20.4, 20.4 | 805, 778, 768 | 5042, 5072, 5033 | 12573, 12647, 12762 |

## `2d12f1f`, against `a1e11cc`
After 6 s of warm-up; rows with both builds alternated. No violation, no request given up, and no busy host.

| run | build | accepts/s | p99 read | p99 commit | µs per accept | gap ms |
|---|---|---|---|---|---|---|
| load 1.5, 20 s | old | 10982, 10824, 10744 | 61.7, 22.0, 18.8 | 176, 36.1, 24.3 | 788, 653, 632 | 30, 20, 20 |
| | new | 10761, 10611, 10824 | 21.2, 19.2, 21.2 | 32.7, 25.3, 32.7 | 658, 665, 660 | 20, 10, 10 |
| 6 cores, 25 s | old | 7109, 7209, 7187 | 24.8, 23.9, 24.3 | 29.7, 27.9, 29.1 | 664, 641, 621 | 20, 10, 20 |
| | new | 7224, 7187, 7124 | 20.0, 23.4, 20.8 | 23.4, 27.9, 24.8 | 590, 644, 631 | 10, 20, 20 |
| leader killed, 28 s | new | 7179, 7142, 7172 | 17.7, 17.7, 17.0 | 24.8, 23.9, 25.3 | 715, 686, 668 | 90, 40, 60 |
| load 3, 10 s | new | 18201 | 3575 | 3720 | 621 | 20 |
| 12 nodes, 15 s | new | 7082 | 110 | 283 | 1459 | 40 |
| `peak-new-connections`, 15 s | new | 7089 | 22.5 | 25.8 | 1035 | 20 |
| `peak-rewrites`, 15 s | new | 7175 | 17.7 | 28.5 | 857 | 10 |
| `peak-many-shards` of 2 to 6 KB, 20 s | new | 7896 | 19.2 | 22.5 | 789 | 10 |

Twelve nodes waited far longer than at `4eda9f7` (25 / 48 ms). It is one run, and was not followed up. The shards of `peak-many-shards` were smaller than in the run that took 294 / 523.

## `034d2dc`: compactions at their own pace, against `4f517fd`
Scope `session`, alternating. The runs without pacing were made longer, to meet more compactions.

| build | accepts/s | p99 read | p99 commit | p99.9 commit | µs per accept |
|---|---|---|---|---|---|
| paced, 40 s | 7148, 7187, 7159 | 21.2, 16.4, 16.4 | 28.5, 20.0, 20.4 | 95, 29, 29 | 863, 713, 733 |
| not paced, 70 s | 7120, 7178, 7136 | 17.7, 16.7, 16.4 | 22.5, 20.4, 20.0 | 65, 29, 27 | 771, 741, 713 |

## `e07b84c`, against `a4e9af4`
Alternating, in scope `commit`. No violation, and no needless rejection. The first old run met a busy host.

| run | build | accepts/s | p99 read | p99 commit | µs per accept |
|---|---|---|---|---|---|
| load 1, 20 s | old | 7027, 7185, 7137 | 17.0, 16.1, 16.1 | 22.5, 19.6, 20.0 | 772, 687, 689 |
| | new | 7192, 7083, 7209 | 17.4, 15.7, 19.6 | 21.6, 20.0, 23.4 | 766, 662, 744 |
| load 2, 20 s | old | 13304, 14164, 14237 | 2313, 503, 397 | 2454, 638, 524 | 823, 744, 729 |
| | new | 14651, 14575, 14279 | 156, 48.7, 664 | 262, 134, 794 | 733, 708, 756 |
| load 2.5, 12 s | new | 16848 | 2605 | 2710 | 674 |
| 12 nodes, 10 s | old | 7233, 6806, 7137 | 163, 19.2, 19.2 | 332, 39.9, 39.9 | 1451, 1383, 1344 |
| | new | 7117, 7085, 7158 | 20.8, 17.7, 18.1 | 42.4, 38.4, 36.9 | 1305, 1286, 1232 |
| load 1, 10 s | Valkey | 629 | 13211 | 14020 | 4185 |
| | PostgreSQL | 3081 | 7151 | 7588 | 2200 |

The development machine, of the same make, was at times far quicker that day: the peak took 434 µs, load 2 held at 15 / 20 ms, and it kept up with 26,300 accepts/s at 401 µs.
Those are single runs, and the alternatives were not run beside them. `peak-idle` could not be run there, for want of descriptors.

## `260fa71`, on the development machine
Nothing else of ours was running, and the swarm had 20 cores, where the quick runs above gave it 10. Whether that or the host explains the difference was not tested. No violation.

| run | accepts/s | p99 read | p99 commit | µs per accept | gap ms |
|---|---|---|---|---|---|
| leader killed, 28 s | 7196, 7143, 7218 | 17.7, 18.8, 19.6 | 24.8, 24.3, 27.9 | 637, 861, 796 | 80, 110, 110 |
| loads 1 and 2.25, 10 s | 7161, 15744 | 16.4, 602 | 20.8, 705 | 755, 695 | 10, 20 |
| Valkey, likewise | 1308, 3164 | seconds | seconds | 3537, 1476 | 140, 80 |
| PostgreSQL, likewise | 2144, 3445 | seconds | seconds | 2350, 2209 | 1080, 130 |

A run on 24 nodes was stopped after a minute, before it had a result.

## `6784929`, against `5c1d777`, on the development machine
Nothing else of ours was running, but the host was slow and uneven: the swarm's fixed work took 3.9 to 5.2 cores. Rows with both builds alternated. No violation.

| run | build | p99 read | p99 commit | µs per accept |
|---|---|---|---|---|
| load 1, 15 s | old | 23.4, 20.4, 18.8 | 27.4, 24.8, 23.4 | 1088, 1080, 1004 |
| | new | 19.6, 19.6, 18.4 | 26.3, 23.4, 22.5 | 1058, 1081, 1025 |
| `peak-random-node`, next on the same cluster | old | 89.9, 160, 41.5 | 211, 339, 62.9 | 1008, 1047, 980 |
| | new | 55.9, 25.3, 28.5 | 121, 32.7, 43.2 | 1126, 1044, 958 |
| leader killed, 28 s | new | 49.6, 53.7, 110 | 142, 173, 289 | 1245, 1163, 1225 |
| the same, 20 minutes later | old | 20.4, 21.2, 18.4 | 30.2, 40.7, 24.8 | 868, 826, 856 |
| | new | 18.4, 19.6, 18.8 | 24.3, 38.4, 25.8 | 840, 836, 827 |
| 6 cores, 20 s | new | 54.8, 50.6, 894 | 157, 139, 1090 | 641, 702, 751 |
| 6 cores, 15 s | old | 65.5, 1588, 30.2 | 207, 1824, 36.1 | 721, 698, 687 |
| | new | 346, 638, 69.5 | 524, 826, 224 | 751, 696, 696 |
| `peak-idle`, from four processes, 20 s | new | 23.9 | 28.5 | 922 |

The first losses of the leader looked like the price of the new ration, so they were run again beside the old build. The two were then alike. The slow seconds of the random-node runs
came in ones and twos, and were not traced. [The docs](#more-nodes) have the runs on 12 and 24 nodes; the one on 24 that had given no result only needed more than a minute.
The sequencer alone ordered 429,000, 431,000 and 357,000 commits/s, against 223,000, 257,000 and 237,000.

## `d8516ad`, against `8845f0c`, on the development machine
The new build collects garbage [on all cores](cores.md#all-cores-for-a-collection). Runs alternated. Only the first row's histories were checked, and had no violation.

| run | build | p99 read | p99 commit | µs per accept |
|---|---|---|---|---|
| load 1, 30 s after 35, in a calm hour | old | 16.1, 17.4, 17.0 | 19.6, 21.2, 20.4 | 757, 817, 851 |
| | new | 16.4, 16.1, 16.7 | 20.8, 20.8, 20.8 | 763, 798, 848 |
| load 1, scope `session`, 35 s after 35, while the host was taking cores away | without that change | 65.5, 65.5, 37.6 | 199, 215, 64.2 | 1030, 1044, 1004 |
| | with it | 16.4, 48.7, 30.9 | 22.0, 119, 40.7 | 831, 1022, 991 |
| load 1.4, 25 s after 25, one run | old | 44.9 | 136 | 817 |
| | new | 30.2 | 53.7 | 796 |
| 12 nodes, 20 s after 30, one run | old | 27.4 | 52.7 | 1324 |
| | new | 25.3 | 49.6 | 1329 |
| 6 cores, both builds at once | old | 2605, 494 | 2876, 705 | 838, 779 |
| | new | 4273, 494 | 4535, 733 | 878, 705 |

So it helps when cores are short, and does nothing for p99 when they are ample. There its p99.9 was a little worse: 26 to 27 ms for reads against 22 to 25, and 30 to 34 for commits against 26 to 32.
The host had not yet turned busy for the run of 16.4 ms in the second row, which therefore says nothing.

## `db82cce`: overload on the quiet machine

`go run ./bench/overload --server-cores 8`, once for each row: 12 s for the floods and `quiet`, and 8 s for the rest. No row had an election or a violation, so those two fields are left out.
The host took 20 core-seconds during the four rows from `large-writes` to `long-memories`, and about one or less during each other group.
It named three misses: `rewrites-at-once` (quick refusals, share of capacity), `large-reads` (quick refusals) and `one-session-rejections` (bystanders).

```
rewrites-after-a-pause: 6750/s of 6681 (101%), errors [overloaded:44764 unreachable:58]; bystanders' p99 2054/228 ms, errors [overloaded:47], afterwards 10/33 ms; answers [404:838 429:295], slowest 2.767s, refusals' p99 86ms; 1017 MiB resident; 110 MiB/s of disk
rewrites-at-once: 6757/s of 10150 (67%), errors [overloaded:292496]; bystanders' p99 3647/397 ms, errors [overloaded:201], afterwards 11/18 ms; answers [404:309 429:821], slowest 3.187s, refusals' p99 147ms; 1042 MiB resident; 121 MiB/s of disk
small-edits: 18688/s of 20762 (90%), errors []; bystanders' p99 1027/126 ms, errors [], afterwards 10/20 ms; answers [404:1132], slowest 1.172s, refusals' p99 0s; 1492 MiB resident; 20 MiB/s of disk
reads: 87686/s of 78568 (112%), errors [overloaded:14407]; bystanders' p99 1090/95 ms, errors [overloaded:17], afterwards 8/18 ms; answers [404:1048 429:84], slowest 1.295s, refusals' p99 66ms; 1481 MiB resident; 11 MiB/s of disk
mix: 4625/s of 5747 (80%), errors [overloaded:72200]; bystanders' p99 2054/142 ms, errors [overloaded:51], afterwards 11/19 ms; answers [404:718 429:416], slowest 2.169s, refusals' p99 62ms; 1321 MiB resident; 16 MiB/s of disk
quiet: bystanders' p99 4/5 ms, errors [], afterwards 5/9 ms; answers [404:1125], slowest 9ms, refusals' p99 0s; 136 MiB resident; 5 MiB/s of disk
deletes: bystanders' p99 9/9 ms, errors [], afterwards 5/9 ms; answers [200:1001 409:27], slowest 654ms, refusals' p99 0s; 866 MiB resident; 6 MiB/s of disk
unread-answers: bystanders' p99 5/6 ms, errors [], afterwards 4/9 ms; answers [], slowest 0s, refusals' p99 0s; 454 MiB resident; 6 MiB/s of disk
mcp-batch: bystanders' p99 7/7 ms, errors [], afterwards 5/9 ms; answers [200:150], slowest 49ms, refusals' p99 0s; 821 MiB resident; 5 MiB/s of disk
deep-folders: bystanders' p99 8/9 ms, errors [], afterwards 5/11 ms; answers [413:696], slowest 33ms, refusals' p99 0s; 251 MiB resident; 5 MiB/s of disk
slow-uploads: bystanders' p99 5/6 ms, errors [], afterwards 7/9 ms; answers [], slowest 0s, refusals' p99 0s; 214 MiB resident; 5 MiB/s of disk
large-writes: bystanders' p99 24/75 ms, errors [], afterwards 8/12 ms; answers [200:1066 429:14026], slowest 1.263s, refusals' p99 71ms; 494 MiB resident; 537 MiB/s of disk
many-edits: bystanders' p99 14/18 ms, errors [], afterwards 5/10 ms; answers [200:55], slowest 740ms, refusals' p99 0s; 806 MiB resident; 49 MiB/s of disk
blind-retries: bystanders' p99 34/34 ms, errors [], afterwards 10/30 ms; answers [409:300], slowest 1.112s, refusals' p99 0s; 438 MiB resident; 6 MiB/s of disk
long-memories: bystanders' p99 28/34 ms, errors [], afterwards 5/9 ms; answers [200:7157 429:96], slowest 2.278s, refusals' p99 56ms; 706 MiB resident; 16 MiB/s of disk
trickling-sessions: bystanders' p99 12/20 ms, errors [], afterwards 5/10 ms; answers [], slowest 0s, refusals' p99 0s; 309 MiB resident; 5 MiB/s of disk
most-folders: bystanders' p99 9/59 ms, errors [], afterwards 4/8 ms; answers [200:18], slowest 1.079s, refusals' p99 0s; 232 MiB resident; 7 MiB/s of disk
large-reads: bystanders' p99 59/57 ms, errors [], afterwards 6/10 ms; answers [200:15245 429:2930], slowest 751ms, refusals' p99 150ms; 871 MiB resident; 3 MiB/s of disk
large-mcp-reads: bystanders' p99 59/65 ms, errors [], afterwards 4/10 ms; answers [200:10339], slowest 378ms, refusals' p99 0s; 887 MiB resident; 2 MiB/s of disk
large-commits: bystanders' p99 16/20 ms, errors [], afterwards 5/9 ms; answers [200:143 409:320], slowest 884ms, refusals' p99 0s; 386 MiB resident; 23 MiB/s of disk
wide-commits: bystanders' p99 15/18 ms, errors [], afterwards 20/107 ms; answers [200:82 409:182], slowest 1.663s, refusals' p99 0s; 346 MiB resident; 9 MiB/s of disk
one-session-reads: bystanders' p99 14/17 ms, errors [], afterwards 5/31 ms; answers [200:192499 429:66764], slowest 709ms, refusals' p99 65ms; 249 MiB resident; 5 MiB/s of disk
one-session-listings: bystanders' p99 8/9 ms, errors [], afterwards 5/10 ms; answers [200:8223 429:11489], slowest 1.575s, refusals' p99 57ms; 179 MiB resident; 7 MiB/s of disk
one-session-memories: bystanders' p99 18/22 ms, errors [], afterwards 17/27 ms; answers [200:713 429:158476], slowest 1.948s, refusals' p99 56ms; 319 MiB resident; 4 MiB/s of disk
one-session-rejections: bystanders' p99 19/22 ms, errors [overloaded:16], afterwards 8/25 ms; answers [409:941 429:161459], slowest 1.705s, refusals' p99 58ms; 598 MiB resident; 5 MiB/s of disk
```

## `a987bc2`, against `3862369`

On the quiet machine, alternately and in this order: `closed` on 12 cores in scope `commit`, 10 s after 6 s of warm-up. No run had an error or a violation.

| build | load | accepts/s | attempts/s | µs per accept | read p50/p99, ms | commit p50/p99, ms | longest gap, ms | servers' cores | swarm's cores | holds |
|---|---|---|---|---|---|---|---|---|---|---|
| `3862369` | 1 | 6972 | 8511 | 818 | 10.6/17.4 | 11.0/22.9 | 50 | 5.7 | 3.6 | yes |
| `3862369` | 2 | 11290 | 14160 | 820 | 11.0/28.5 | 12.2/38.4 | 20 | 9.3 | 5.9 | no |
| `3862369` | 3 | 12791 | 15760 | 836 | 15.4/50.6 | 17.0/75.2 | 30 | 10.7 | 6.7 | no |
| `a987bc2` | 1 | 6909 | 8836 | 707 | 7.4/13.4 | 7.9/17.7 | 10 | 4.9 | 4.1 | yes |
| `a987bc2` | 2 | 11956 | 15000 | 664 | 9.4/18.4 | 9.6/21.6 | 20 | 7.9 | 6.1 | yes |
| `a987bc2` | 3 | 14525 | 17690 | 686 | 12.9/27.4 | 13.4/32.1 | 10 | 10.0 | 7.2 | no |
| `3862369` | 1 | 6819 | 8603 | 751 | 8.9/16.1 | 10.4/20.8 | 10 | 5.1 | 3.6 | yes |
| `3862369` | 2 | 11627 | 14585 | 766 | 10.2/27.4 | 11.0/34.1 | 10 | 8.9 | 5.6 | no |
| `3862369` | 3 | 12998 | 15682 | 847 | 15.7/51.6 | 17.0/62.9 | 30 | 11.0 | 6.7 | no |
| `a987bc2` | 1 | 6737 | 8808 | 741 | 7.7/14.5 | 8.0/18.8 | 20 | 5.0 | 4.2 | yes |
| `a987bc2` | 2 | 11737 | 14728 | 698 | 10.2/19.2 | 10.4/22.9 | 10 | 8.2 | 6.3 | yes |
| `a987bc2` | 3 | 14071 | 17272 | 720 | 13.7/29.7 | 14.3/32.7 | 10 | 10.1 | 7.3 | no |
| `3862369` | 1 | 6630 | 8542 | 834 | 10.2/17.0 | 10.8/21.6 | 10 | 5.5 | 3.7 | yes |
| `3862369` | 2 | 11707 | 14636 | 769 | 10.2/22.5 | 11.2/27.4 | 10 | 9.0 | 5.8 | yes |
| `3862369` | 3 | 14086 | 17018 | 758 | 13.2/40.7 | 14.5/58.1 | 20 | 10.7 | 6.6 | no |
| `a987bc2` | 1 | 6927 | 8825 | 689 | 7.4/13.4 | 7.9/18.1 | 10 | 4.8 | 4.1 | yes |
| `a987bc2` | 2 | 12167 | 14952 | 663 | 9.6/17.7 | 10.0/21.2 | 10 | 8.1 | 6.2 | yes |
| `a987bc2` | 3 | 14420 | 17353 | 690 | 13.4/31.5 | 14.0/38.4 | 10 | 10.0 | 7.2 | no |

Not run with this build: the comparison with `a33ee10`, two minutes at the highest load, fewer than 12 cores, a tenth of the peak, scope `session`, a killed leader, and 12 or 24 nodes.

## The last release's own page

These sections stood in docs/performance.md at `3862369`. † is an older build, and ‡ a development machine whose host was busy.

### Against the alternatives

Load 1 is the peak: 8,000 attempts and 60,000 reads a second. Cells are ranges of three runs, unless the row says otherwise.
Readgate's runs alternated with those of `a4e9af4`, which took as much CPU on three nodes.

| system | load | accepts/s | server CPU per accept, µs | p99 read, ms | p99 commit, ms |
|---|---|---|---|---|---|
| Readgate | 1, for 20 s | 7,083 to 7,209 | 662 to 766 | 16 to 20 | 20 to 23 |
| | 1 in scope `session`, for 70 s, at `034d2dc` | 7,120 to 7,178 | 713 to 771 | 16 to 18 | 20 to 22 |
| | 1, for 30 s after 35 s of warm-up, at `d8516ad` ‡ | 7,118 to 7,185 | 763 to 848 | 16 to 17 | 21 |
| | 1.5, for 20 s, at `2d12f1f` | 10,611 to 10,824 | 658 to 665 | 19 to 21 | 25 to 33 |
| | 2, for 20 s | 14,279 to 14,651 | 708 to 756 | 49 to 664 | 134 to 794 |
| | 2.5, overloaded, one run of 12 s | 16,848 | 674 | seconds | seconds |
| the baseline, `a33ee10` † | 1 | 7,115 to 7,226 | 1,203 to 1,316 | 14 to 20 | 35 to 44 |
| | 3, overloaded | 9,735 to 11,445 | 966 to 1,139 | seconds | seconds |
| PostgreSQL 18, one run beside those and three † | 1, overloaded | 2,591 to 4,712 | 1,961 to 2,200 | seconds | seconds |
| Valkey 9, likewise | 1, overloaded | 629 to 1,517 | 2,754 to 4,185 | seconds | seconds |

Those rounds were unkind to Valkey, so the targets below use each alternative's best run. These are single runs, all †:

| system | most accepts/s | least CPU per accept, µs | most accepts/s seen within 25 / 50 ms |
|---|---|---|---|
| Valkey 9 | 3,347 | 1,306 | 697; not 1,750 |
| PostgreSQL 18 | see above | see above | not even 697 |
| etcd 3.7 | 1,446 | 5,209 | not even 696 |
| the floor, which tracks nothing | 32,874 | 362; 524 to 653 at load 1 | 7,995; not 24,659 |

### Targets

| target | result | |
|---|---|---|
| 5 times the best alternative's accepts/s, within 25 / 50 ms | 2.3 times its most at any wait; 3.6 times if Readgate may also be late | **missed** |
| half the cheapest alternative's CPU per accept | 0.51 to 0.59 of Valkey's best at the peak, and 0.50 to 0.51 at load 1.5. Confined to 6 cores, 0.45 to 0.49 | **missed** on 12 cores |
| the peak through a leader's loss, within 100 / 250 ms | see [below](#losing-the-leader) | met in five runs of six |
| the peak on 6 cores, for 25 s, at `2d12f1f` | 20 to 23 / 23 to 28 ms, at 590 to 644 µs. ‡ 51 to 894 / 139 to 1,090 ms in six runs, and the build before did not hold it either | met on the quiet machine, **missed** on the busy one |
| 6 GB of memory a node | 5.3 to 5.4 GB. With `--memory 1GiB` and 3 GB of data †: 935 MB, 21 / 29 ms, 1,255 µs | met |
| disk within 2.5 times the live data | 3.7 to 4.6 GB a node for about 3 GB, and 5.8 GB after `peak-rewrites`; see [Faults](earlier-figures.md#pruning) for long runs | met in short runs |
| 1% needless rejections | none at the peak; at most 4 in a run that lost its leader | met |
| no cliffs | see [other shapes](#other-shapes-of-load) | met but for wide reads, and random nodes on the busy machine |
| CPU per accept within 1.5 times that of 3 nodes | see [more nodes](#more-nodes) | **missed**: on 12 narrowly, in two rounds of three |
| the sequencer alone orders 300,000 ten-read commits/s ‡ | 357,000 to 431,000, without Raft or the network (`BenchmarkTenReadCommits`) | met in three runs of three |

### Losing the leader

Six runs ‡ of 28 s at the peak (`--kill-leader`). The leader is killed, stays down for 7 s, and catches up. They made 7,988 to 8,004 attempts/s, and no request was given up.

| runs | CPU per accept, µs | longest gap in accepts, ms | p99 read, ms | p99 commit, ms |
|---|---|---|---|---|
| three | 827 to 840 | 80 to 110 | 18 to 20 | 24 to 38 |
| three, with the host at its slowest | 1,163 to 1,245 | 120 to 190 | 50, 54 and **110** | 142, 173 and **289** |

### More nodes

Three rounds ‡ of 15 s at the peak, after 40 s in which the caches fill (`--nodes N --warmup 40s`). All nodes share the same 12 cores, and 24 keep nearly 11 of them busy.

| nodes | CPU per accept, µs | times that of 3 nodes | p99 read, ms | p99 commit, ms |
|---|---|---|---|---|
| 3 | 1,130, 892, 855 | | 52, 34, 16 | 119, 52, 20 |
| 12 | 1,242, 1,340, 1,354 | 1.10, 1.50, 1.59 | 18, 28, 21 | 39, 56, 43 |
| 24 | 1,457, 1,535, 1,507 | 1.29, 1.72, 1.76 | 142, 778, 112 | 319, 1,007, 284 |

On the quiet machine, after only 6 s of warm-up, 12 nodes took 1.7 to 1.9 times as much.

### Other shapes of load

Single runs at load 1. The first table is of 8 s each, one after the other on one cluster, at `f0b0938`. It is from the development machine,
in an hour when that was quick and with the swarm on 10 cores: compare its rows with the first.

| workload | accepts/s | CPU per accept, µs | p99 read / commit, ms |
|---|---|---|---|
| `peak` | 7,155 | 434 | 13 / 18 |
| `peak-new-connections` | 7,174 | 606 | 17 / 18 |
| `peak-rewrites` | 7,132 | 668 | 12 / 26 |
| `peak-random-node` | 7,051 | 365 | 11 / 15 |
| `peak-popular` | 7,250 | 374 | 12 / 17 |
| `peak-task-resets` | 7,205 | 397 | 12 / 17 |
| `peak-content` | 7,074 | 359 | 11 / 15 |
| `peak-append` | 7,093 | 437 | 13 / 15 |
| `peak-edits` | 7,213 | 383 | 11 / 15 |
| `peak-delete` | 7,212 | 463 | 15 / 21 |

These are from the quiet machine, where an older build's deletes had a read p99 of 30 ms:

| workload | accepts/s | CPU per accept, µs | p99 read / commit, ms |
|---|---|---|---|
| `peak-many-shards` at `2d12f1f`, cut to 2 to 6 KB to fit the disk | 7,896 | 789 | 19 / 22 |
| [`hot-peak`](../docs/conflicts.md#hot-shards) at `70f12f8` | see there | 768 to 805 | see there |
| `peak-working-set` in scope `session` † | 5,748 of 8,008 attempts | 1,263 | 17 / 21 |

On the busy machine ‡, `peak-idle` with its 55,000 connections took 922 µs, at 24 / 29 ms. `peak-random-node` cost what `peak` did, but missed the limit for reads in three runs: 25 to 56 / 33 to 121 ms.

`peak-wide-reads` misses the limit for commits. Three runs of 8 s at `d390113` ‡ had a p99 of 5 / **119 to 176** ms, with 66 to 68 accepts/s of 122 attempts on 6.2 cores. The median commit takes 3 ms.
The rest is the agent's lateness: its timetable may leave 1.25 s for 500 reads in a row, and each takes 2.5 ms. The leader spends CPU on shorter rounds for such a load.

While the host takes two cores or more from the machine (`steal` in `top`), every wait is two or three times as long and the peak misses its limits.

![p99 wait against accepted commits per second](wait.svg)

## `e814c75` against `a33ee10`

Three alternating runs of 6 s at load 1, on the quiet machine, with histories checked. The first version took 1,715, 1,278 and 1,341 µs an accept, at 6,016 to 7,165 accepts/s.
This one took 704, 687 and 670, at 7,021 to 7,215. On 6, 5 and 4 cores it took 610, 628 and 579 µs, in one run each.

## What the fixes of correctness cost

`6f358d0` against `82e9b8e`, alternately, three runs each, with each build's own swarm. Every range overlapped: at the highest rate, 10,738 to 11,818 accepts a second at 680 to 852 µs, against 10,977 to 11,675 at 691 to 810.
The host took up to 12 s of CPU from a run, and the slowest run of the new build was that one.

`6f82664` was later run against `6f358d0` too, and was slower by more than the runs differ. It made 10,982 to 11,244 accepts a second against 11,296 to 11,793, for about 9% more CPU each.

`4a6d553`, with all the fixes, was on the performance page until `9a0d543`. The first run of `6f358d0` there waited 31 s for the host's CPUs, and the first of `4a6d553` 7 s. In the other two runs of each, the ranges of CPU per accept do not overlap.

The page had these figures until `82e9b8e`, for the build before the fixes against `3862369`, on a quieter host:

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | **this one** | 6,737 to 6,927 | 8,808 to 8,836 | 689 to 741 | 7.4 to 7.7 | 13 to 15 | 18 to 19 |
| | the last release | 6,630 to 6,972 | 8,511 to 8,603 | 751 to 834 | 8.9 to 10.6 | 16 to 17 | 21 to 23 |
| 2 | **this one** | 11,737 to 12,167 | 14,728 to 15,000 | 663 to 698 | 9.4 to 10.2 | 18 to 19 | 21 to 23 |
| | the last release | 11,290 to 11,707 | 14,160 to 14,636 | 766 to 820 | 10.2 to 11.0 | 23 to **29** | 27 to 38 |
| 3 | **this one** | 14,071 to 14,525 | 17,272 to 17,690 | 686 to 720 | 12.9 to 13.7 | **27 to 32** | 32 to 38 |
| | the last release | 12,791 to 14,086 | 15,682 to 17,018 | 758 to 847 | 13.2 to 15.7 | **41 to 52** | **58 to 75** |

At load 2 this build kept the limits in all three runs, and the last release in one.

## Shapes of load, before the nodes ticked together

This section stood in docs/performance.md until `d6713b25`. Each row changes one thing about `closed` at load 1, on the same machine and cores. A run is 6 s after 3 s of warm-up, so it shows a cliff but not a difference of 10%.
Ranges are over the runs. The rows were timed before the nodes ticked together, so compare them with the first row and not with the results above. Every history was checked, and none had a violation. [The swarm](../internal/verify/swarm/README.md#shipped-workloads) describes the workloads.

```sh
go run ./bench/compare --quick --reuse --profile --warmup 3s --duration 6s --workloads closed,closed-listings,closed-diffs
```

| workload, and flags | runs | accepts/s | attempts/s | server CPU per accept, µs | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|
| `closed` | 3 | 6,806 to 6,984 | 8,622 to 8,719 | 740 to 801 | 15 to 17 | 30 to 44 |
| `closed-listings` | 3 | 6,459 to 6,878 | 8,497 to 8,522 | 900 to 911 | 21 to 23 | 21 to 24 |
| `closed-diffs` | 3 | 6,519 to 7,087 | 8,637 to 8,673 | 805 to 921 | 23 to 24 | 20 to 22 |
| `closed-edits` | 3 | 6,482 to 6,882 | 8,622 to 8,665 | 781 to 812 | 18 | 21 to 23 |
| `closed-several`, three shards a commit | 1 | 4,999 | 8,309 | 1,432 | **27** | 44 |
| `closed --server-flag=--memory=1GiB` | 1 | 7,048 | 8,770 | 690 | 14 | 18 |
| `closed --kill-leader --duration 20s` | 1 | 6,723 | 8,607 | 822 | 18 | 27 |
| `closed-tasks --read-scope session` | 1 | 6,519 | 8,664 | 830 | 17 | 32 |
| `closed-working-set --read-scope session` | 1 | 5,578 | 8,642 | 1,029 | 16 | 20 |
| `closed-long-names --read-scope session` | 1 | 4,060 | 8,451 | 1,470 | 18 | 21 |
| `hot`, 300 writers on one shard and nothing else | 1 | 12 | 70 | 47,714 | 2,710 | 3,720 |
| *While the host was taking cores:* `closed` | 2 | 6,568 to 6,738 | 8,384 to 8,577 | 902 to 969 | 22 to 30 | 29 to 41 |
| `closed-append` | 1 | 6,498 | 8,302 | 816 | **29** | 35 |
| `closed-content` | 1 | 6,304 | 8,280 | 1,000 | **39** | 42 |
| `closed-no-keys` | 1 | 6,448 | 8,440 | 1,005 | 19 | 35 |
| `closed-random-node` | 1 | 6,744 | 8,655 | 851 | 18 | 22 |
| `closed-wide-reads`, 500 reads an attempt | 1 | 121 | 200 | 45,041 | 13 | 17 |
| `closed-hot`, all agents together | 1 | 6,499 | 8,502 | 887 | **29** | 3,647 |

- Where accepts fall but attempts do not, the cause is real conflicts: a commit of three shards, or a session that keeps its old reads, meets more of them.
- A hot shard's writers wait for their [turns](../docs/conflicts.md#hot-shards), which is what the seconds in those rows are.
- With the leader killed, accepts stopped for 50 ms, and it was ready 2.6 s after its restart.
- With 1 GiB a node, the 3 GB of shards exceed the node's memory but not the system's page cache. Reads that go to the disk have not been timed.

## `42c8c64` against `42a5c23`

The performance page had these runs of 10 s, after 6 s of warm-up.

Each ran its own swarm. Ranges are over the three runs. Misses of 25 / 50 ms are in bold.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | `42c8c64` | 6,616 to 6,819 | 8,592 to 8,694 | 909 to 968 | 8.7 to 9.2 | 16 to 18 | 20 to 21 |
| | `42a5c23` | 6,824 to 7,160 | 8,483 to 8,759 | 761 to 955 | 8.0 to 9.6 | 15 to 24 | 18 to 35 |
| 2 | `42c8c64` | 10,656 to 11,278 | 13,303 to 13,736 | 843 to 895 | 12.9 to 14.0 | **27 to 32** | 28 to 31 |
| | `42a5c23` | 10,731 to 11,360 | 13,325 to 14,008 | 767 to 891 | 12.2 to 13.7 | 25 to **35** | 24 to 37 |

At load 2 this version missed the limit for reads in all three runs, and the release in two. The release's worst figures are all from one run.
By the medians this version makes 4% fewer accepts at load 2, and takes 12% more CPU for each. At load 1 it takes 16% more.
Most of that is the price of [proving deliveries](../docs/guarantees.md#when-a-fetch-is-delivered), which costs a new connection after each rejection.

Figures vary by about 10% with the host's other tenants. While the host takes cores from the machine (`steal` in `top`), load 2 misses the limit for reads.

It also had these targets and shapes of load, from builds before that one. The shapes ran for 6 s at load 1.

| target | result | |
|---|---|---|
| 24,000 accepts/s within 25 / 50 ms, at 450 µs each, for two minutes | 11,928 for two minutes, at 672 µs and a p99 of 25.3 / 30 ms | **missed** |
| 8,000 attempts/s from 5,000 agents that think for half a second | 8,808 to 8,836 | met |
| the same in scope `session`, and while the leader is killed | 8,759 with a name for each task, at 18 / 29 ms, in one run of both at once | met |
| a median read of 4 ms at that load | 7.4 to 7.7 ms | **missed** |
| the peak on 4 cores | 6 hold it. On 5 the read p99 is 29 ms; 4 make 7,928 attempts/s at 35 ms. One run each | **missed** |
| a tenth of the peak on a third of the peak's cores | 1.1 of 5.0, in one run | met |
| 12 nodes at 1.5 times the CPU per accept of three | 1,113 µs against 670, in one run | **missed** |

The floor, which serves the same bytes from memory and tracks nothing, takes 309 to 370 µs for each accept here.
A request waits for its node's tick, for the leader to gather a round, and for a sync on two disks. Shorter timers [buy 1 to 2 ms for 5 to 15% more CPU](one-path.md#the-optimum-is-flat).

| workload, and flags | runs | accepts/s | attempts/s | server CPU per accept, µs | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|
| `closed` | 3 | 6,806 to 6,984 | 8,622 to 8,719 | 740 to 801 | 15 to 17 | 30 to 44 |
| `closed-tls` | 2 | 6,844 to 6,865 | 8,529 to 8,565 | 941 to 950 | 18 to 19 | 25 to 39 |
| `closed-mcp` | 3 | 6,469 to 6,633 | 8,131 to 8,248 | 1,079 to 1,090 | **32 to 37** | 29 to 37 |
| `closed-new-connections` | 1 | 6,312 | 7,849 | 1,229 | **42** | **53** |

## `1e2c7e9` against `42a5c23`

[The performance page](../docs/performance.md#on-one-machine) has the commands, which ran here with the loads below. Each cell gives the three runs in order, and the release ran first in each pair. No run had an error or a violation.

Five loads in turn on one cluster, for 7 s each. The release's first run waited 315 s in all for the host's CPUs, and every other run under 1 s.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | `1e2c7e9` | 6,860 / 6,940 / 6,934 | 8,781 / 8,972 / 8,988 | 859 / 860 / 823 | 7.4 / 6.3 / 6.2 | 20.0 / 13.2 / 12.7 | 41.5 / 17.7 / 19.6 |
| | `42a5c23` | 6,381 / 7,075 / 6,941 | 8,041 / 8,794 / 8,745 | 948 / 726 / 777 | 13.2 / 7.9 / 8.2 | 30.9 / 14.8 / 15.4 | 36.1 / 22.0 / 20.8 |
| 1.6 | `1e2c7e9` | 9,805 / 10,397 / 10,339 | 12,371 / 12,836 / 12,834 | 768 / 654 / 696 | 9.8 / 8.7 / 8.5 | 26.3 / 16.7 / 17.7 | 30.2 / 19.2 / 19.6 |
| | `42a5c23` | 7,896 / 9,492 / 10,275 | 10,272 / 12,426 / 12,511 | 970 / 793 / 710 | 18.8 / 10.2 / 9.8 | 48.7 / 19.6 / 19.6 | 53.7 / 20.4 / 21.6 |
| 2 | `1e2c7e9` | 11,053 / 11,817 / 11,832 | 13,656 / 14,607 / 14,658 | 781 / 685 / 703 | 12.2 / 10.4 / 10.2 | 33.4 / 21.2 / 20.8 | 41.5 / 25.3 / 21.6 |
| | `42a5c23` | 8,673 / 11,167 / 11,204 | 10,892 / 14,361 / 14,408 | 926 / 760 / 732 | 22.0 / 11.0 / 11.0 | 75.2 / 22.9 / 21.6 | 93.5 / 22.9 / 22.5 |
| 2.6 | `1e2c7e9` | 12,995 / 13,211 / 13,005 | 15,865 / 16,642 / 16,475 | 718 / 706 / 719 | 12.9 / 11.9 / 12.2 | 36.1 / 26.3 / 30.2 | 62.9 / 26.9 / 31.5 |
| | `42a5c23` | 11,004 / 12,731 / 13,007 | 13,172 / 15,608 / 15,770 | 808 / 777 / 746 | 18.1 / 14.3 / 14.0 | 65.5 / 31.5 / 32.1 | 72.3 / 30.9 / 29.7 |
| 4 | `1e2c7e9` | 14,689 / 15,503 / 14,771 | 17,677 / 18,702 / 18,080 | 698 / 672 / 716 | 16.7 / 15.7 / 16.4 | 45.8 / 39.1 / 43.2 | 73.7 / 44.1 / 55.9 |
| | `42a5c23` | 12,769 / 14,476 / 15,028 | 15,405 / 17,735 / 17,617 | 793 / 734 / 711 | 21.6 / 17.4 / 17.7 | 55.9 / 42.4 / 40.7 | 62.9 / 41.5 / 40.7 |

The rest ran for 6 s each, on a second machine of the same kind. The release's rounds waited 24, 9 and 2 s for the host's CPUs, and the new build's 16, 2 and 2 s.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|
| 0.5 | `1e2c7e9` | 4,003 / 4,007 / 4,062 | 4,834 / 4,880 / 4,868 | 1,085 / 949 / 955 | 3.9 / 3.1 / 3.2 | 11.7 / 6.5 / 7.0 | 39.1 / 17.7 / 13.4 |
| | `42a5c23` | 3,950 / 3,925 / 3,856 | 4,740 / 4,750 / 4,679 | 865 / 807 / 852 | 6.6 / 6.3 / 6.7 | 12.2 / 16.1 / 32.7 | 30.9 / 29.1 / 50.6 |
| 1, on twelve nodes | `1e2c7e9` | 7,412 / 6,902 / 7,227 | 8,874 / 8,801 / 8,823 | 1,076 / 1,212 / 1,105 | 7.6 / 7.7 / 7.4 | 14.8 / 15.4 / 14.8 | 17.7 / 18.1 / 17.4 |
| | `42a5c23` | 6,633 / 6,982 / 6,986 | 8,250 / 8,728 / 8,735 | 1,442 / 1,215 / 1,190 | 11.2 / 8.2 / 8.0 | 34.1 / 17.0 / 17.0 | 36.9 / 19.6 / 19.2 |

At load 2, with all but TLS in this order on one cluster:

| workload | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|
| `closed` | `1e2c7e9` | 10,254 / 11,627 / 11,856 | 12,756 / 14,474 / 14,344 | 906 / 742 / 736 | 14.5 / 10.6 / 11.0 | 44.9 / 22.5 / 22.9 | 73.7 / 28.5 / 38.4 |
| | `42a5c23` | 10,283 / 10,652 / 11,109 | 12,674 / 13,430 / 14,017 | 902 / 878 / 757 | 14.3 / 13.7 / 11.9 | 51.6 / 29.1 / 26.3 | 66.8 / 45.8 / 43.2 |
| `closed-mcp` | `1e2c7e9` | 8,625 / 9,886 / 10,104 | 10,824 / 12,115 / 12,099 | 1,165 / 1,017 / 973 | 22.5 / 17.0 / 16.7 | 62.9 / 48.7 / 53.7 | 68.1 / 47.7 / 52.7 |
| | `42a5c23` | 8,238 / 8,964 / 9,660 | 10,224 / 10,729 / 11,530 | 1,258 / 1,175 / 1,071 | 24.3 / 23.4 / 19.6 | 91.7 / 65.5 / 52.7 | 101.2 / 60.5 / 50.6 |
| `closed-new-connections` | `1e2c7e9` | 6,082 / 5,472 / 5,814 | 7,413 / 7,534 / 7,649 | 1,381 / 1,621 / 1,489 | 43.2 / 44.1 / 43.2 | 114.0 / 75.2 / 86.4 | 147.5 / 123.4 / 159.6 |
| | `42a5c23` | 3,258 / 3,291 / 4,913 | 6,660 / 7,030 / 7,074 | 2,642 / 2,619 / 1,660 | 55.9 / 49.6 / 52.7 | 91.7 / 76.7 / 91.7 | 389.1 / 396.9 / 105.3 |
| `closed-rewrites` | `1e2c7e9` | 8,069 / 8,992 / 11,010 | 9,972 / 11,460 / 13,726 | 1,169 / 1,008 / 893 | 18.1 / 16.4 / 11.9 | 45.8 / 40.7 / 26.3 | 283.5 / 223.5 / 40.7 |
| `closed-tls` | `1e2c7e9` | 9,948 / 9,928 / 10,211 | 12,257 / 12,140 / 12,348 | 1,063 / 1,094 / 1,068 | 17.0 / 17.0 / 17.0 | 48.7 / 51.6 / 43.2 | 70.9 / 75.2 / 54.8 |
| | `42a5c23` | 10,083 / 10,581 / 10,515 | 12,325 / 12,812 / 12,554 | 990 / 960 / 981 | 17.4 / 15.7 / 16.4 | 41.5 / 34.7 / 39.1 | 44.1 / 40.7 / 48.7 |

- The aim was twice the release's accepts. The gain is 2 to 6% by the medians, which is less than the runs differ. The builds between were slower than the release: see the section above.
- The clear gains are the median read at load 0.5, which halved, and a new connection for each request. There the ranges do not overlap.
- The clear losses are CPU at load 0.5, and TLS. Under TLS the swarm also took 9.5 to 9.8 cores against 7.2 to 7.3, which fits more handshakes. A later profile of one node (`4c011c1`, a fifth of the scale, 18% of attempts rejected) had 10.4% in handshakes, of which 4.0% was the hybrid key exchange. The swarm resumes no TLS sessions, and resumption would not spare that part.
- The new build's first run of five loads missed the limit for reads from load 1.6 on, though it had not waited for the host. The cause is unknown.
- Two of three runs of rewrites had a commit p99 of over 200 ms. That was not looked into.
- With a new connection for each request the swarm took 13 to 15 of its 20 cores, and the servers under 9 of 12, so that rate may not be the servers' limit.
- The figures at load 2 cannot be compared with the older ones of these shapes, which were at load 1. Load 2 was chosen because the short tick adds CPU to `closed` at load 1, which would hide part of a slow path's cost.

## `5586eb96` against `42a5c23`

[The performance page](../docs/performance.md#on-one-machine) has the commands. Each cell gives the three runs in order, and the release ran first in each pair.

Five loads in turn on one cluster, for 7 s each, and then twelve nodes for 6 s. No run had an error or a violation.
The release's rounds waited 4.5, 1.0 and 1.4 s in all for the host's CPUs, and the new build's 2.1, 2.5 and 1.6 s.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|---|
| 0.5 | `5586eb96` | 4,000 / 4,065 / 4,032 | 4,858 / 4,878 / 4,875 | 1,019 / 1,004 / 988 | 3.3 / 2.9 / 2.9 | 8.0 / 6.3 / 6.1 | 4.5 / 4.0 / 4.0 | 17.4 / 15.1 / 25.3 |
| | `42a5c23` | 3,871 / 3,899 / 3,931 | 4,723 / 4,735 / 4,727 | 951 / 852 / 878 | 6.8 / 6.7 / 6.8 | 12.9 / 13.2 / 13.7 | 7.0 / 6.7 / 6.8 | 24.3 / 24.3 / 18.8 |
| 2 | `5586eb96` | 11,780 / 11,906 / 12,212 | 14,522 / 14,834 / 15,089 | 713 / 705 / 659 | 9.8 / 9.4 / 8.9 | 27.9 / 20.8 / 18.8 | 11.7 / 11.2 / 10.8 | 32.1 / 24.3 / 21.6 |
| | `42a5c23` | 10,966 / 11,230 / 11,549 | 13,424 / 14,196 / 14,211 | 820 / 747 / 716 | 12.7 / 11.5 / 11.5 | 39.1 / 24.3 / 23.9 | 12.7 / 11.0 / 11.0 | 45.8 / 24.3 / 25.3 |
| 2.6 | `5586eb96` | 13,844 / 13,911 / 13,457 | 16,558 / 17,255 / 17,108 | 671 / 668 / 692 | 11.5 / 10.8 / 11.0 | 32.1 / 22.0 / 23.4 | 12.9 / 11.9 / 12.2 | 35.4 / 24.3 / 25.3 |
| | `42a5c23` | 11,601 / 12,750 / 12,784 | 14,658 / 15,933 / 15,650 | 856 / 738 / 744 | 16.1 / 13.7 / 14.0 | 42.4 / 33.4 / 34.7 | 15.1 / 12.7 / 13.2 | 44.9 / 34.7 / 36.9 |
| 3.2 | `5586eb96` | 14,202 / 14,164 / 14,459 | 17,317 / 17,609 / 18,376 | 727 / 732 / 695 | 14.0 / 14.3 / 12.7 | 41.5 / 32.1 / 32.1 | 14.8 / 14.8 / 13.4 | 54.8 / 33.4 / 39.9 |
| | `42a5c23` | 12,443 / 13,305 / 13,539 | 15,332 / 16,927 / 16,755 | 834 / 771 / 752 | 18.4 / 15.4 / 15.7 | 48.7 / 34.7 / 36.9 | 17.4 / 14.5 / 14.8 | 55.9 / 35.4 / 36.1 |
| 5 | `5586eb96` | 15,203 / 15,133 / 15,872 | 18,827 / 18,887 / 19,241 | 706 / 715 / 689 | 17.7 / 18.1 / 17.4 | 47.7 / 42.4 / 41.5 | 18.4 / 18.4 / 17.7 | 65.5 / 46.8 / 49.6 |
| | `42a5c23` | 13,956 / 15,824 / 15,109 | 16,682 / 18,597 / 18,317 | 778 / 681 / 710 | 21.6 / 18.4 / 18.8 | 54.8 / 44.1 / 45.8 | 20.4 / 16.7 / 17.0 | 93.5 / 39.9 / 64.2 |
| 1, on twelve nodes | `5586eb96` | 7,002 / 7,239 / 7,138 | 8,870 / 8,891 / 8,898 | 1,148 / 1,109 / 1,128 | 7.0 / 6.8 / 6.8 | 15.1 / 12.4 / 12.4 | 10.4 / 10.2 / 10.4 | 20.4 / 18.1 / 18.4 |
| | `42a5c23` | 6,956 / 6,684 / 6,445 | 8,713 / 8,732 / 8,762 | 1,249 / 1,279 / 1,279 | 8.5 / 8.3 / 7.9 | 18.4 / 16.7 / 16.1 | 8.3 / 8.0 / 7.7 | 21.6 / 19.2 / 18.8 |

- The rate within 25 / 50 ms was 13,911 and 13,457 against 11,230 and 11,549, in the second and third rounds. The steps of load are coarse, so the release's true limit lies somewhere below 12,750, and the gain is between 5 and 24%.
- In the first round both builds missed the limit for reads from load 2 on. The cause is unknown.
- The highest rate did not move: 15,203 against 15,109 by the medians, at 706 against 710 µs. Both builds then keep 10.7 to 10.9 cores busy.
- The clear losses are CPU at load 0.5, and the median commit on twelve nodes. There the ranges do not overlap.
- The new swarm takes more cores than the release's: 8.7 to 8.9 against 7.2 to 7.7 at load 5.

The rest ran for 6 s each, on a second machine of the same kind, whose host was busy. The release's rounds waited 324, 54 and 71 s for the host's CPUs, and the new build's 436, 82 and 44 s.
No run had an error or a violation. At load 2, with all but TLS in this order on one cluster:

| workload | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|---|
| `closed` | `5586eb96` | 10,064 / 11,573 / 11,014 | 12,512 / 13,971 / 13,789 | 875 / 767 / 822 | 15.7 / 11.7 / 12.4 | 39.9 / 25.3 / 25.8 | 17.4 / 13.2 / 13.7 | 73.7 / 44.1 / 44.1 |
| | `42a5c23` | 8,684 / 9,829 / 10,484 | 10,655 / 12,582 / 13,141 | 991 / 900 / 895 | 23.9 / 15.1 / 14.5 | 69.5 / 48.7 / 34.7 | 24.3 / 14.3 / 13.7 | 81.4 / 58.1 / 45.8 |
| `closed-mcp` | `5586eb96` | 7,239 / 8,799 / 9,324 | 9,175 / 10,352 / 11,258 | 1,223 / 1,043 / 1,048 | 29.1 / 22.9 / 19.2 | 109.6 / 83.0 / 69.5 | 30.9 / 23.9 / 19.6 | 111.8 / 83.0 / 72.3 |
| | `42a5c23` | 6,804 / 7,282 / 7,770 | 7,829 / 8,780 / 9,405 | 1,373 / 1,339 / 1,296 | 39.1 / 30.9 / 29.1 | 172.8 / 190.8 / 107.4 | 37.6 / 27.9 / 26.9 | 141.7 / 219.1 / 91.7 |
| `closed-new-connections` | `5586eb96` | 4,781 / 5,097 / 4,519 | 5,574 / 6,828 / 7,041 | 1,492 / 1,666 / 1,964 | 70.9 / 51.6 / 48.7 | 147.5 / 84.7 / 84.7 | 91.7 / 89.9 / 84.7 | 183.4 / 139.0 / 139.0 |
| | `42a5c23` | 4,050 / 3,356 / 3,372 | 4,675 / 6,726 / 6,280 | 1,562 / 2,547 / 2,480 | 89.9 / 54.8 / 61.7 | 232.5 / 83.0 / 93.5 | 89.9 / 64.2 / 69.5 | 241.9 / 389.1 / 172.8 |
| `closed-rewrites` | `5586eb96` | 7,974 / 10,396 / 9,936 | 9,720 / 12,678 / 12,314 | 1,261 / 974 / 1,044 | 19.2 / 13.2 / 15.4 | 43.2 / 34.1 / 42.4 | 121.0 / 25.3 / 25.8 | 206.5 / 116.3 / 65.5 |
| `closed-tls` | `5586eb96` | 4,205 / 9,216 / 9,020 | 4,905 / 10,917 / 10,938 | 1,640 / 1,106 / 1,214 | 69.5 / 22.9 / 21.6 | 319.2 / 54.8 / 57.0 | 84.7 / 22.5 / 21.6 | 332.1 / 69.5 / 93.5 |
| | `42a5c23` | 8,999 / 8,544 / 8,699 | 11,200 / 10,265 / 10,673 | 1,085 / 1,165 / 1,186 | 22.0 / 24.8 / 24.8 | 52.7 / 72.3 / 66.8 | 20.0 / 21.6 / 21.6 | 59.3 / 78.3 / 66.8 |

Then `closed`:

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|---|
| 1, on 4 cores | `5586eb96` | 4,906 / 5,186 / 5,014 | 5,758 / 6,165 / 6,279 | 766 / 724 / 768 | 36.1 / 30.2 / 30.2 | 223.5 / 169.4 / 183.4 | 33.4 / 33.4 / 34.1 | 97.3 / 123.4 / 105.3 |
| | `42a5c23` | 4,110 / 4,770 / 4,168 | 5,002 / 5,483 / 4,860 | 908 / 784 / 906 | 44.9 / 38.4 / 46.8 | 389.1 / 332.1 / 413.0 | 32.7 / 31.5 / 34.7 | 91.7 / 86.4 / 91.7 |

- MCP is the clear gain: the ranges of its rate and its CPU do not overlap with the release's. It adds 226 to 348 µs to `closed`, against 382 to 439. At `1e2c7e9` it added 237 to 275, so these runs show no gain since then.
- The first run of TLS made under half the accepts of the other two. The servers got only 6.9 cores and the swarm 5.3, against 10 to 11 and 9 to 10, which fits the host taking them. The waits are known only for whole rounds, so that is not proven.
- Rewrites still have a long tail of commits.
- On 4 cores both builds keep 3.7 to 3.9 busy. The new one makes 23% more attempts by the medians, but its commits' p99 is worse. For 8,000 attempts a second an accept would have to take about 580 µs.

## `f1de01b`: the rebuild of a lost zone

    go run ./bench/zones --nodes 6 --server-cores 18 --memory 5632MiB --away 35s --lose-leader=false

Three runs at the peak, on 32 cores. They waited 55, 6 and 8 s for the host's CPUs. Each kept the benchmark's limits, and its 5.1 million operations had no violation and no needless rejection.
These are the times of the other zones' agents, in ms, who made their 5,330 attempts a second throughout.

| | read p50 | read p99 | commit p50 | commit p99 | no accept for |
|---|---|---|---|---|---|
| three zones | 17 / 14 / 14 | 31 / 22 / 22 | 19 / 15 / 15 | 39 / 27 / 28 | 20 / 10 / 10 |
| the second of the loss | 14 / 14 / 13 | 25 / 22 / 22 | 16 / 15 / 15 | 30 / 27 / 28 | 10 / 10 / 10 |
| two zones, for 34 s | 15 / 14 / 13 | 42 / 45 / 41 | 17 / 16 / 15 | 119 / 114 / 83 | 30 / 40 / 30 |
| of those, the rebuild's first second | | 283 / 228 / 215 | | | |
| its next | | 215 / 180 / 119 | | | |
| the worst of its other 13 | | 42 / 31 / 42 | | | |
| after the return | 25 / 16 / 15 | 67 / 36 / 29 | 29 / 17 / 17 | 195 / 69 / 35 | 30 / 20 / 20 |

- Before [the rebuild was slowed](zones.md#a-lost-zone), one run had 247 / 447 ms with two zones. That build was not run again beside these.
- The p99 over the absence is within the promised 100 / 250 ms, but the reads' is not in the rebuild's first two seconds. Nor was it in the second of the return in two runs: 136 and 110 ms.

## `e0e26785` against `a33ee10` and `d6c2ca4a`

    go run ./bench/compare --quick --rounds 3 --duration 7s --warmup 4s --loads 1,2,3.2 --systems first=PATH,before=PATH,readgate

`a33ee10` is the first version. `d6c2ca4a` is the build before the record of commits, old versions kept by time, the version byte in frames, S3 and search.
From here on every build is driven by the newest swarm, and "stolen CPU" is the rise of `steal` in `/proc/stat` over all 32 cores while the run was timed. 80 GB of memory were written once before the first run.
The workload is `closed`, and each cell gives the three runs in order. No run had an error, a violation or a needless rejection.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | busy cores | node MB | disk MB | stolen CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `e0e26785` | 6,998 / 7,104 / 7,516 | 8,863 / 8,973 / 9,195 | 860 / 811 / 699 | 7.1 / 6.2 / 4.7 | 13.4 / 11.9 / 9.2 | 9.6 / 8.2 / 6.5 | 43.2 / 25.8 / 23.9 | 6.0 / 5.8 / 5.3 | 4,557 / 4,557 / 4,555 | 10,326 / 10,237 / 10,352 | 1.6 / 0.2 / 0.0 |
| | `d6c2ca4a` | 6,777 / 6,724 / 7,607 | 9,088 / 9,086 / 9,216 | 832 / 800 / 666 | 5.3 / 5.4 / 4.6 | 11.9 / 10.8 / 10.0 | 7.1 / 7.1 / 6.5 | 23.9 / 16.1 / 15.1 | 5.6 / 5.4 / 5.1 | 4,451 / 4,495 / 4,521 | 10,196 / 10,184 / 10,226 | 0.4 / 0.1 / 0.0 |
| | `a33ee10` | 6,840 / 7,037 / 7,158 | 8,392 / 8,839 / 8,879 | 1,415 / 1,291 / 1,216 | 10.0 / 7.4 / 7.1 | 27.9 / 14.8 / 14.0 | 11.7 / 8.2 / 7.7 | 61.7 / 35.4 / 29.7 | 9.7 / 9.1 / 8.7 | 4,905 / 4,900 / 4,909 | 11,185 / 11,201 / 11,214 | 8.3 / 0.1 / 0.0 |
| 2 | `e0e26785` | 11,545 / 11,787 / 12,012 | 14,671 / 14,670 / 15,126 | 748 / 737 / 673 | 10.0 / 10.2 / 8.9 | 20.8 / 20.4 / 18.1 | 11.5 / 11.5 / 10.6 | 23.9 / 22.9 / 21.2 | 8.6 / 8.7 / 8.1 | 4,847 / 4,851 / 4,871 | 11,162 / 11,129 / 11,270 | 0.3 / 0.6 / 0.1 |
| | `d6c2ca4a` | 12,017 / 12,065 / 12,592 | 14,810 / 15,224 / 15,299 | 699 / 669 / 628 | 9.6 / 8.7 / 8.3 | 19.2 / 17.0 / 16.7 | 11.2 / 10.6 / 10.4 | 22.0 / 20.0 / 20.0 | 8.4 / 8.1 / 7.9 | 4,687 / 4,731 / 4,702 | 11,035 / 11,063 / 11,129 | 1.0 / 0.1 / 0.1 |
| | `a33ee10` | 8,466 / 10,110 / 10,388 | 10,345 / 12,626 / 12,898 | 1,237 / 1,067 / 1,040 | 23.9 / 15.1 / 13.7 | 62.9 / 39.9 / 44.9 | 34.1 / 19.6 / 17.4 | 116 / 68.1 / 68.1 | 10.5 / 10.8 / 10.8 | 4,985 / 4,978 / 4,999 | 12,233 / 12,507 / 12,549 | 11.1 / 0.1 / 0.0 |
| 3.2 | `e0e26785` | 14,120 / 14,356 / 14,620 | 17,163 / 17,650 / 18,415 | 713 / 709 / 681 | 14.5 / 13.7 / 12.7 | 37.6 / 34.1 / 29.7 | 15.1 / 14.3 / 13.4 | 58.1 / 36.1 / 33.4 | 10.1 / 10.2 / 10.0 | 5,124 / 5,117 / 5,180 | 12,296 / 12,197 / 12,381 | 0.9 / 0.4 / 0.1 |
| | `d6c2ca4a` | 14,090 / 14,484 / 14,865 | 16,809 / 18,021 / 18,574 | 715 / 703 / 665 | 15.7 / 13.2 / 12.4 | 34.1 / 32.1 / 27.9 | 16.4 / 13.7 / 13.2 | 36.9 / 33.4 / 28.5 | 10.1 / 10.2 / 9.9 | 4,929 / 5,060 / 4,917 | 11,961 / 12,085 / 12,261 | 13.6 / 0.2 / 0.1 |
| | `a33ee10` | 10,135 / 10,825 / 10,784 | 11,985 / 13,502 / 13,031 | 1,055 / 1,015 / 1,010 | 26.9 / 22.5 / 22.9 | 72.3 / 54.8 / 73.7 | 40.7 / 34.1 / 34.1 | 121 / 105 / 103 | 10.7 / 11.0 / 10.9 | 4,995 / 5,028 / 5,017 | 13,407 / 13,831 / 13,870 | 2.6 / 0.1 / 0.1 |

- The new features cost something. In eight pairs of nine an accept took more CPU than at `d6c2ca4a`: 3% in the median pair, 7 to 10% at load 2, and 0 to 2% at load 3.2. At load 2 there were 2 to 5% fewer accepts.
  The disks hold 1% more, and the largest node 30 to 260 MB more memory. The new build always ran last in its round, so an effect of the order is not ruled out.
- We looked for one cause and found none. In the difference of two builds' profiles (`cedda20e` against `d6c2ca4a`, 123 CPU-seconds, a quarter of the scale, on the development machine) no function's share rose by over 1%.
  The largest rises were the members' `apply`, by 0.6% of all CPU, and the replicas', by 0.55%.

## `caf1bc56` beside the alternatives

    go run ./bench/compare --quick --rounds 3 --duration 7s --warmup 4s --loads 0.2,2 --systems postgres,valkey,etcd,readgate,floor

PostgreSQL 18.6 and Valkey 9.1.0 are conda-forge's, and etcd 3.7.5 is built from its module. The floor ran only at load 2, and is not checked. No other history had a violation or a needless rejection, and no request was given up.

| load | system | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | busy cores | node MB | disk MB | stolen CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.2 | Readgate | 1,599 / 1,602 / 1,602 | 1,991 / 1,995 / 1,995 | 1,882 / 1,671 / 1,715 | 2.6 / 2.4 / 2.4 | 8.7 / 6.2 / 6.5 | 3.9 / 3.5 / 3.6 | 26.3 / 27.9 / 34.1 | 3.0 / 2.7 / 2.7 | 4,405 / 4,454 / 4,402 | 9,752 / 9,758 / 9,754 | 0.1 / 0.0 / 0.0 |
| | PostgreSQL 18 | 1,585 / 1,587 / 1,587 | 1,973 / 1,976 / 1,975 | 4,906 / 4,836 / 4,878 | 5.1 / 4.1 / 4.7 | 29.7 / 25.3 / 27.4 | 4.0 / 3.2 / 3.6 | 37.6 / 34.7 / 35.4 | 7.8 / 7.7 / 7.7 | 2,635 / 2,828 / 2,876 | 16,486 / 16,487 / 16,484 | 0.3 / 0.1 / 0.2 |
| | Valkey 9 | 1,546 / 1,544 / 1,522 | 1,920 / 1,919 / 1,889 | 3,005 / 2,951 / 3,062 | 12.4 / 11.9 / 13.7 | 187 / 160 / 237 | 12.4 / 11.9 / 14.3 | 352 / 397 / 534 | 4.6 / 4.6 / 4.7 | 3,796 / 3,799 / 3,805 | 15,063 / 15,011 / 14,686 | 0.1 / 0.1 / 0.1 |
| | etcd 3.7 | 1,091 / 1,293 / 1,087 | 1,349 / 1,584 / 1,302 | 6,971 / 6,126 / 6,810 | 101 / 61.7 / 103 | 405 / 456 / 503 | 307 / 202 / 326 | 1,134 / 1,302 / 1,556 | 7.6 / 7.9 / 7.4 | 3,965 / 3,963 / 3,938 | 14,428 / 13,954 / 15,043 | 0.1 / 0.0 / 0.0 |
| 2 | Readgate | 11,574 / 11,684 / 11,733 | 14,306 / 14,375 / 14,804 | 781 / 764 / 724 | 10.8 / 10.6 / 9.8 | 23.4 / 25.3 / 20.0 | 12.2 / 11.9 / 11.2 | 25.8 / 27.9 / 23.9 | 9.0 / 8.9 / 8.5 | 4,658 / 4,684 / 4,644 | 10,649 / 10,797 / 10,686 | 0.7 / 0.5 / 0.2 |
| | PostgreSQL 18 | 4,388 / 4,485 / 1,883 | 5,132 / 5,245 / 2,469 | 2,148 / 2,111 / 2,579 | 59.3 / 54.8 / 70.9 | 211 / 326 / 2,179 | 257 / 237 / 438 | 842 / 826 / 2,992 | 9.4 / 9.5 / 4.9 | 3,735 / 4,134 / 3,433 | 21,087 / 21,384 / 19,742 | 0.1 / 0.1 / 0.1 |
| | Valkey 9 | 1,064 / 3,216 / 3,288 | 1,184 / 3,656 / 3,781 | 1,816 / 1,381 / 1,370 | 76.7 / 61.7 / 79.8 | 5,751 / 590 / 514 | 262 / 319 / 242 | 2,992 / 3,647 / 1,252 | 1.9 / 4.4 / 4.5 | 3,770 / 4,010 / 4,016 | 10,068 / 10,946 / 11,084 | 0.0 / 0.0 / 0.1 |
| | etcd 3.7 | 1,598 / 1,700 / 1,914 | 1,825 / 1,935 / 2,184 | 4,955 / 4,445 / 4,161 | 215 / 211 / 191 | 567 / 638 / 602 | 567 / 590 / 614 | 1,355 / 1,382 / 1,382 | 7.9 / 7.6 / 8.0 | 4,821 / 5,079 / 4,994 | 16,572 / 16,118 / 14,163 | 0.1 / 0.0 / 0.0 |
| | the floor | 19,622 / 19,740 / 19,642 | 19,622 / 19,740 / 19,642 | 373 / 355 / 365 | 0.3 / 0.3 / 0.3 | 4.0 / 2.4 / 4.9 | 0.4 / 0.4 / 0.4 | 7.1 / 3.7 / 8.9 | 7.3 / 7.0 / 7.2 | 6,795 / 6,303 / 7,165 | 0 / 0 / 0 | 0.4 / 0.2 / 0.1 |

- This is their first comparison on `closed`. Their best rates are close to those on `peak`: 4,712, 3,347 and 1,446.
- Valkey's first run at load 2 accepted nothing for 2.6 s, and 1,492 tries failed. PostgreSQL's third used half the cores of its others. The host took no CPU then. We suspect the one disk, and did not check.
- PostgreSQL misses the limit for reads only narrowly at load 0.2, so it may keep it a little below.

## `8ea087dd` against `42a5c23`, with the leader killed

Three minutes of `closed` at load 1, with the release first in each pair. No violation in 82 million requests, and none given up.

| build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | busy cores | node MB | disk MB | stolen CPU, s | longest gap in accepts, ms | failed tries | needless rejections |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `8ea087dd` | 7,085 / 6,028 / 7,092 | 8,992 / 7,576 / 8,952 | 778 / 969 / 806 | 6.1 / 16.4 / 6.3 | 13.2 / 47.7 / 14.5 | 7.9 / 19.2 / 8.2 | 17.7 / 57.0 / 18.4 | 5.5 / 5.8 / 5.7 | 5,550 / 5,465 / 5,540 | 19,624 / 18,061 / 19,624 | 6.1 / 1,504 / 7.2 | 70 / 80 / 90 | 330 / 561 / 388 | 7 / 7 / 3 |
| `42a5c23` | 6,889 / 6,931 / 6,543 | 8,692 / 8,707 / 8,235 | 761 / 739 / 903 | 8.3 / 8.2 / 11.2 | 18.8 / 18.4 / 34.7 | 8.5 / 8.3 / 11.7 | 20.8 / 20.4 / 35.4 | 5.2 / 5.1 / 5.9 | 3,759 / 3,672 / 3,519 | 18,587 / 18,566 / 18,381 | 2.1 / 1.5 / 439 | 60 / 70 / 60 | 364 / 345 / 442 | 5 / 1 / 5 |

- The killed node was ready after 8.6 / 12.4 / 10.0 s, and the release's after 11.3 / 11.9 / 13.4 s.
- The worst timed second's p99 for reads was 35 / 163 / 45 ms, against 61 / 103 / 105. In the new build's second run, seconds 46, 52 and 53 were over 100 ms while the node was down. We did not repeat that run.

## `d6713b25` against `42a5c23`

[The performance page](../docs/performance.md#on-one-machine) has the commands. The release ran first in each pair, and only at the six loads. The first round had no time left for 4 cores. No run had an error or a violation.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | busy cores | node MB | disk MB | stolen CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.5 | `d6713b25` | 4,024 / 4,054 / 4,036 | 4,840 / 4,874 / 4,865 | 1,126 / 1,027 / 1,027 | 3.8 / 3.0 / 3.0 | 8.2 / 6.6 / 6.3 | 4.9 / 4.1 / 4.2 | 23.4 / 23.4 / 32.1 | 4.5 / 4.2 / 4.1 | 4,523 / 4,532 / 4,487 | 9,962 / 10,024 / 10,037 | 3.9 / 0.1 / 0.1 |
| | `42a5c23` | 3,886 / 3,941 / 3,936 | 4,678 / 4,742 / 4,735 | 1,035 / 784 / 822 | 7.7 / 6.3 / 6.6 | 14.5 / 12.2 / 12.9 | 7.9 / 6.2 / 6.5 | 23.4 / 19.2 / 20.0 | 4.0 / 3.1 / 3.2 | 1,423 / 1,428 / 1,400 | 9,883 / 9,888 / 9,845 | 3.4 / 0.0 / 0.0 |
| 2 | `d6713b25` | 10,810 / 11,638 / 11,795 | 13,904 / 14,804 / 14,891 | 802 / 726 / 695 | 12.2 / 9.6 / 9.4 | 27.9 / 21.2 / 20.0 | 13.4 / 11.2 / 11.0 | 32.1 / 22.5 / 22.9 | 8.7 / 8.5 / 8.2 | 4,749 / 4,723 / 4,756 | 10,754 / 10,793 / 10,845 | 13.8 / 0.3 / 0.1 |
| | `42a5c23` | 9,515 / 11,727 / 11,487 | 12,031 / 14,232 / 13,982 | 877 / 713 / 749 | 18.4 / 11.5 / 12.2 | 40.7 / 22.9 / 25.8 | 17.7 / 10.8 / 11.5 | 42.4 / 24.8 / 25.8 | 8.3 / 8.4 / 8.6 | 1,853 / 1,865 / 1,940 | 10,626 / 10,809 / 10,761 | 35.6 / 0.1 / 0.6 |
| 2.3 | `d6713b25` | 12,558 / 12,647 / 12,855 | 14,939 / 16,236 / 15,992 | 731 / 690 / 714 | 12.9 / 10.0 / 10.6 | 27.9 / 21.2 / 22.0 | 14.0 / 11.5 / 11.7 | 30.9 / 23.4 / 24.8 | 9.2 / 8.7 / 9.2 | 5,016 / 5,023 / 5,160 | 11,807 / 12,026 / 11,871 | 10.9 / 0.1 / 0.2 |
| | `42a5c23` | 11,535 / 12,998 / 12,099 | 13,791 / 15,752 / 14,934 | 789 / 644 / 756 | 16.4 / 11.2 / 13.2 | 37.6 / 24.3 / 29.7 | 15.4 / 10.8 / 12.4 | 36.9 / 24.8 / 27.9 | 9.1 / 8.4 / 9.2 | 2,277 / 2,374 / 2,360 | 11,413 / 11,806 / 11,673 | 14.8 / 0.0 / 0.2 |
| 2.6 | `d6713b25` | 12,645 / 13,728 / 13,653 | 15,861 / 16,791 / 16,696 | 767 / 688 / 714 | 12.9 / 11.2 / 11.7 | 35.4 / 29.7 / 26.3 | 14.0 / 12.4 / 12.7 | 59.3 / 48.7 / 29.1 | 9.7 / 9.4 / 9.7 | 5,175 / 5,168 / 5,259 | 12,457 / 12,705 / 12,724 | 1.4 / 0.2 / 0.2 |
| | `42a5c23` | 11,730 / 13,414 / 12,748 | 14,044 / 16,505 / 15,384 | 824 / 693 / 795 | 18.4 / 12.4 / 14.8 | 43.2 / 25.8 / 32.7 | 17.4 / 11.7 / 13.7 | 48.7 / 25.3 / 32.1 | 9.7 / 9.3 / 10.1 | 2,566 / 2,716 / 2,631 | 12,109 / 12,602 / 12,294 | 13.7 / 0.0 / 0.7 |
| 3.2 | `d6713b25` | 13,641 / 14,136 / 14,294 | 16,948 / 17,607 / 17,595 | 757 / 730 / 723 | 15.1 / 14.0 / 14.0 | 35.4 / 33.4 / 32.7 | 15.7 / 14.5 / 14.8 | 35.4 / 36.9 / 34.7 | 10.3 / 10.3 / 10.3 | 5,303 / 5,282 / 5,300 | 13,392 / 13,675 / 13,681 | 1.7 / 0.8 / 0.3 |
| | `42a5c23` | 12,650 / 14,393 / 13,618 | 15,047 / 17,434 / 16,613 | 771 / 681 / 765 | 20.0 / 14.5 / 16.1 | 44.9 / 34.1 / 36.9 | 18.4 / 13.4 / 14.5 | 44.1 / 32.7 / 32.7 | 9.8 / 9.8 / 10.4 | 2,909 / 3,002 / 2,961 | 12,788 / 13,380 / 13,138 | 13.4 / 0.0 / 0.6 |
| 5 | `d6713b25` | 14,955 / 15,322 / 16,281 | 18,176 / 18,320 / 19,335 | 722 / 707 / 664 | 19.2 / 18.8 / 17.4 | 46.8 / 46.8 / 42.4 | 19.6 / 19.2 / 18.1 | 50.6 / 70.9 / 43.2 | 10.8 / 10.8 / 10.8 | 5,310 / 5,184 / 5,278 | 14,400 / 14,634 / 14,896 | 0.5 / 0.9 / 0.1 |
| | `42a5c23` | 13,191 / 14,916 / 14,765 | 15,402 / 18,161 / 17,507 | 779 / 724 / 737 | 25.3 / 19.6 / 20.4 | 53.7 / 46.8 / 51.6 | 23.4 / 17.4 / 18.4 | 53.7 / 47.7 / 57.0 | 10.3 / 10.8 / 10.9 | 3,095 / 3,212 / 3,224 | 13,551 / 14,355 / 14,063 | 23.0 / 0.2 / 0.6 |
| 1, on twelve nodes | `d6713b25` | 7,172 / 7,238 / 7,272 | 8,754 / 8,898 / 8,813 | 1,193 / 1,130 / 1,172 | 7.7 / 6.8 / 7.4 | 16.7 / 12.2 / 13.4 | 11.2 / 10.4 / 10.8 | 22.5 / 18.1 / 19.6 | 8.6 / 8.2 / 8.5 | 2,072 / 2,060 / 2,096 | 10,212 / 10,236 / 10,232 | 0.2 / 0.1 / 0.3 |
| 1, on 4 cores, two runs | `d6713b25` | 6,200 / 5,429 | 7,740 / 6,603 | 615 / 719 | 16.1 / 26.9 | 40.7 / 73.7 | 19.2 / 30.9 | 58.1 / 99.2 | 3.8 / 3.9 | 4,485 / 4,386 | 10,009 / 9,887 | 0.0 / 0.1 |

| workload, at load 2 | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | busy cores | node MB | disk MB | stolen CPU, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `closed` | 11,804 / 11,385 / 11,482 | 14,634 / 14,692 / 14,484 | 746 / 752 / 776 | 10.0 / 9.8 / 10.4 | 21.2 / 20.4 / 23.9 | 11.5 / 11.5 / 11.7 | 42.4 / 46.8 / 45.8 | 8.8 / 8.6 / 8.9 | 4,737 / 4,717 / 4,710 | 10,545 / 10,557 / 10,434 | 1.4 / 0.2 / 0.5 |
| `closed-rewrites` | 11,046 / 11,390 / 11,212 | 13,442 / 14,238 / 13,669 | 905 / 851 / 917 | 12.7 / 10.6 / 12.2 | 29.1 / 24.3 / 26.9 | 20.8 / 17.7 / 20.0 | 42.4 / 37.6 / 42.4 | 10.0 / 9.7 / 10.3 | 5,213 / 5,276 / 5,215 | 15,211 / 15,715 / 15,413 | 2.4 / 0.1 / 0.6 |
| `closed-mcp` | 8,388 / 10,048 / 9,100 | 9,960 / 12,262 / 11,747 | 1,040 / 967 / 1,079 | 25.3 / 15.7 / 18.1 | 88.1 / 52.7 / 57.0 | 26.3 / 16.7 / 18.8 | 91.7 / 52.7 / 58.1 | 8.7 / 9.7 / 9.8 | 4,984 / 5,175 / 5,090 | 10,801 / 11,076 / 11,037 | 28.3 / 1.3 / 2.9 |
| `closed-tls` | 9,603 / 9,905 / 8,835 | 11,659 / 12,520 / 11,198 | 1,102 / 1,094 / 1,232 | 19.2 / 15.7 / 21.2 | 49.6 / 44.1 / 55.9 | 18.4 / 15.4 / 20.8 | 73.7 / 58.1 / 79.8 | 10.6 / 10.8 / 10.9 | 4,972 / 4,867 / 4,887 | 10,295 / 10,458 / 10,222 | 2.5 / 0.1 / 5.5 |
| `closed-new-connections` | 4,121 / 5,272 / 5,312 | 6,698 / 7,525 / 7,182 | 2,139 / 1,667 / 1,646 | 52.7 / 44.1 / 47.7 | 93.5 / 75.2 / 88.1 | 89.9 / 76.7 / 83.0 | 153 / 119 / 136 | 8.8 / 8.8 / 8.7 | 5,096 / 5,204 / 5,137 | 11,020 / 11,395 / 11,364 | 11.9 / 0.3 / 1.6 |

- Load 2.3 answers what `5586eb96` left open: the gain within 25 / 50 ms is not a fifth. The release kept the limits there once, at 12,998, and this build twice, at 12,647 and 12,855.
  In the release's third round it missed them at load 2 by 0.8 ms.
- `5586eb96` kept the limits at load 2.6 in two runs, and this build in none. That was another machine, but it fits the few percent that the new features cost.
- `closed-new-connections` had 10,813 / 8,003 / 5,551 needless rejections, in about 60,000 attempts with the warm-up. All other runs had none. We did not look for the cause, or count them on the release.
  Our guess is fetches whose delivery could not be proved in time.
- On 4 cores the two runs differ by 17% with no stolen CPU. So `steal` does not show all that the host's other tenants do, or the nodes vary by themselves.

## `cedda20e`: the team in real time

100 agents for 11 minutes, with seeds 1, 2 and 3, on the development machine while other work shared its cores. Settings are the defaults, but for `--parts swarm/` in the second row. No violation, unsound accept or needless rejection.

| workload | tasks a minute | model calls a task | attempts per accept |
|---|---|---|---|
| `team` | 2.4 / 2.6 / 2.2 | 239 / 214 / 257 | 20.05 / 19.82 / 20.40 |
| `team-parts` | 141.2 / 143.4 / 142.1 | 5.7 / 5.7 / 5.7 | 1.07 / 1.06 / 1.07 |

The README had 3 tasks a minute at 30 attempts, which was with `--turns=false` at `--load 10`, and 146 at 1.08, from one run.

## `e30db6b8`: what the fixes since `d6ae0848` cost

`bench/compare --quick --loads 2` on an otherwise idle machine with 32 cores of an AMD EPYC, the two builds in turn. No run had an error or a violation, and none kept the target waits.

| build | accepts/s | µs per accept | p99 of reads, ms | p99 of commits, ms |
|---|---|---|---|---|
| `d6ae0848` | 10,726 / 10,901 / 11,320 | 841 / 736 / 726 | 42 / 32 / 30 | 55 / 50 / 33 |
| `e30db6b8` | 10,839 / 11,425 / 11,443 | 803 / 704 / 709 | 39 / 35 / 32 | 80 / 83 / 49 |

The rate and the CPU are level. The p99 of commits is about half as high again in each pair. [The roll call](roll-call.md) after a rejection is the likely cause, but it was not timed alone.

## `18a80ae8`: with the wider roll call

The method was the same. No run had an error or a violation. Two runs of `d6ae0848` kept the target waits, and none of `18a80ae8` did.

| build | accepts/s | µs per accept | p99 of reads, ms | median of commits, ms | p99 of commits, ms |
|---|---|---|---|---|---|
| `d6ae0848` | 10,982 / 11,556 / 11,760 | 844 / 795 / 726 | 35 / 24 / 20 | 14 / 12 / 12 | 59 / 42 / 38 |
| `18a80ae8` | 11,079 / 11,435 / 11,711 | 916 / 868 / 841 | 31 / 23 / 22 | 25 / 22 / 22 | 62 / 52 / 52 |

The rate is level. An accept takes 9 to 16% more CPU, and the median commit 10 to 12 ms longer. These agents commit within 4 s of their reads, so each commit now holds a roll call. That is the likely cause, but it was not timed alone, nor on many nodes.

## `547cd400`: with grounds and traces

The method was the same. No run had an error or a violation. Two runs of `d6ae0848` kept the target waits, and none of `547cd400` did.

| build | accepts/s | µs per accept | p99 of reads, ms | median of commits, ms | p99 of commits, ms |
|---|---|---|---|---|---|
| `d6ae0848` | 10,340 / 11,226 / 11,995 | 853 / 679 / 678 | 44 / 25 / 20 | 16 / 12 / 11 | 67 / 30 / 30 |
| `547cd400` | 10,731 / 11,021 / 11,041 | 852 / 825 / 906 | 33 / 25 / 30 | 25 / 22 / 24 | 62 / 49 / 61 |

Pair by pair, the rate is from 4% higher to 8% lower, and an accept takes 0, 22 and 34% more CPU.

## `4c634856`: four loads

`bench/compare --quick --warmup 4s --duration 7s --loads 1,1.5,2,3.2`, on the same kind of idle machine. The two builds ran in turn, each under its own swarm. No run had an error or a violation. Stolen CPU was not recorded.

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|---|
| 1 | `4c634856` | 7,162 / 7,187 / 6,756 | 8,811 / 8,777 / 8,479 | 874 / 859 / 945 | 6.6 / 6.8 / 7.6 | 19.6 / 17.0 / 34.1 | 14.5 / 14.3 / 15.7 | 39.9 / 30.2 / 194.6 |
| | `d6ae0848` | 6,874 / 6,969 / 7,122 | 8,794 / 8,900 / 8,927 | 832 / 825 / 748 | 6.6 / 6.7 / 6.3 | 21.2 / 13.4 / 16.1 | 8.9 / 9.0 / 8.2 | 32.7 / 20.8 / 24.3 |
| 1.5 | `4c634856` | 9,838 / 9,562 / 9,184 | 12,230 / 11,990 / 12,105 | 817 / 892 / 914 | 7.6 / 8.2 / 7.9 | 14.8 / 18.1 / 16.4 | 16.4 / 17.7 / 17.0 | 27.9 / 35.4 / 30.9 |
| | `d6ae0848` | 9,712 / 10,066 / 9,352 | 12,145 / 12,298 / 12,371 | 718 / 708 / 757 | 8.0 / 8.0 / 7.9 | 22.0 / 15.4 / 15.4 | 10.4 / 10.4 / 10.0 | 31.5 / 19.6 / 20.0 |
| 2 | `4c634856` | 11,185 / 11,618 / 11,128 | 14,227 / 14,468 / 14,242 | 850 / 817 / 870 | 9.8 / 9.4 / 10.0 | 23.9 / 19.6 / 22.0 | 20.8 / 20.4 / 21.2 | 60.5 / 38.4 / 47.7 |
| | `d6ae0848` | 11,770 / 11,865 / 12,329 | 14,611 / 14,639 / 15,112 | 726 / 719 / 647 | 9.8 / 10.2 / 8.9 | 25.3 / 21.2 / 18.1 | 11.7 / 11.7 / 10.8 | 36.1 / 24.3 / 22.0 |
| 3.2 | `4c634856` | 12,915 / 12,831 / 13,116 | 16,043 / 16,436 / 16,000 | 849 / 840 / 837 | 14.8 / 14.3 / 15.1 | 35.4 / 32.7 / 35.4 | 33.4 / 32.7 / 34.1 | 70.9 / 66.8 / 78.3 |
| | `d6ae0848` | 14,323 / 13,910 / 14,501 | 17,165 / 16,780 / 18,032 | 707 / 741 / 710 | 14.0 / 15.4 / 13.4 | 38.4 / 36.9 / 30.2 | 15.1 / 16.1 / 14.0 | 49.6 / 48.7 / 32.1 |

By the medians the rate is 3% higher at load 1, and 2, 6 and 10% lower at the others. The CPU for each accept is 6, 24, 18 and 18% higher. We did not trace the 195 ms of the third run at load 1.
The README had 12,700 accepts a second, from load 2.3 at `d6713b25`. That load was not run here, since this build is at its limit of waits at load 2.

## `84504ec3`: the team, against `d6ae0848`

100 agents for 11 minutes in real time, with seeds 1, 2 and 3. Seed 1 ran at `338a78ff`. Each build ran its own swarm, at about the same time as the other, on cores that other work shared. There was no fault, violation, unsound accept or needless rejection.

| workload | build | tasks a minute | model calls a task | attempts per accept |
|---|---|---|---|---|
| `team` | this one | 2.5 / 2.5 / 2.1 | 224 / 222 / 269 | 20.05 / 19.67 / 20.83 |
| | `d6ae0848` | 2.5 / 2.4 / 2.3 | 229 / 240 / 246 | 19.89 / 20.23 / 20.34 |
| `team-parts` | this one | 141.5 / 142.8 / 142.2 | 5.8 / 5.7 / 5.7 | 1.07 / 1.06 / 1.07 |
| | `d6ae0848` | 141.5 / 143.5 / 143.3 | 5.8 / 5.7 / 5.7 | 1.07 / 1.06 / 1.07 |

With no fault, the fixes cost a team no attempts that these runs can show.

## `5318808f`: release 9, against release 8, the first version and other stores

Two benchmarks ran on a fresh 32-core machine each, with 12 cores for the servers, and with release 9's swarm for all. In the first, releases 8 and 9 took turns. In the second, the first version and PostgreSQL took turns with release 9, Valkey and etcd.
[The manual](../docs/performance.md#against-the-alternatives) has the ranges. These are the accepts a second of each run of `closed`, at load 4. No history had a violation.

| system | HTTP | HTTPS | MCP | MCP with TLS |
|---|---|---|---|---|
| release 9, in the first | 15,195 / 15,979 / 15,561 | 13,535 / 13,211 / 14,567 | 11,427 / 12,105 / 12,105 | 8,836 / 8,745 / 8,972 |
| release 8 | 11,523 / 13,099 / 13,004 | 9,189 / 9,662 / 9,670 | 8,425 / 8,521 / 9,711 | 6,711 / 6,663 / 6,780 |
| release 9, in the second | 15,139 / 16,026 / 14,627 | | | |
| `a33ee10` | 7,606 / 8,639 / 8,979 | 8,010 / 7,955 / 8,340 | | |
| PostgreSQL | 1,676 / 2,790 / 2,326 | | | |
| Valkey | 1,087 / 1,592 / 448 | | | |
| etcd | 1,855 / 1,476 / 1,821 | | | |

- **One figure is worse.** By MCP with TLS, the reads' p99 was 128, 590 and 332 ms, against release 8's 128, 136 and 131. We did not trace it.
- Release 8's runs waited 44, 22 and 8 s for the host's CPUs, and release 9's about 2.5 s each. So the first pair overstates the gain.
- Valkey's runs had 9,122, 2,193 and 11,082 errors. This load is far past what it carries on a shared disk, so its rate here is not its best: at load 2 it once made up to 3,288.
- The swarm's MCP calls fail on the first version, which also has no S3. The workload for MCP with TLS is `closed-mcp` with `secure = true`.
- An S3 GET took 105 to 121 µs of the servers' CPU, against release 8's 100 to 105, though its rate was higher.
