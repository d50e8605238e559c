# A million jobs: small receivers, and a takeover

## The questions

These were written before the machines were started. One machine cannot answer them, since it can neither cut a disk's power nor hold three copies of 17 GB in each of three zones.

1. A zone of a million jobs is drained to receivers that have too little disk for it all, through a power loss and a dead worker. Is anything lost, does any process exit by itself, and does any move stall for 30 s?
2. Does a takeover of a million jobs still keep its floor of 90 s, now that one function judges each job and work reserves its room?

## The drain

It ran once, on fa2f4dcb, with seed 8201 of `big-zone drain 1 --jobs 1000000 --zones 3 --seconds 420`, on 13 machines of 6 or 8 cores. z01 had 17 GB of states, and each replica of z02 and z03 a disk of 7.8 GiB. Round trips between zones were 10 and 340 ms, with 0.5% loss, and z01 could send each receiver 500 Mbit/s. The sink had no delay. The receivers also traded 30,000 jobs a minute.

| At about second | Fault, for 5 s |
| --- | --- |
| 55 | All of z02 loses power, in mid-drain |
| 110 | A worker of z03 is killed |
| 145 | z01's leader and its worker are killed |
| 280 | All of z03 loses power, when it is full |

| Question | Answer |
| --- | --- |
| Is anything lost? | No. The drill checked 16.0 million payments and 3.7 million records. None was doubled, lost or early |
| Does a process exit? | No. Each receiver stopped taking jobs with 1.2 GiB free, and came back from its power loss |
| How does the drain end? | It moved 763,360 jobs in 193 s, and left 236,640. A dry run then named both receivers as short of disk |
| Does a sealed job wait 30 s? | No. The longest time from a stop to a verdict was 16.0 s, across a power loss |
| Does a move take 30 s? | **Yes.** 569 of 91,088 did, and the longest 41.7 s. They waited for up to 35 s before their Seals, while their jobs paid on |

The slow moves were mostly of states over 16 KiB, and all ended in the minute after z02's return. From z03, none was done for 10 s of that, probably while z02 did not know its room. The backlog then passed at about 4 MB a second, where new moves brought about 2. We did not find which limit held it there.
Even before any fault, the drain's first 20 s made other moves wait for up to 10 s, on a route that it did not use. Their p99 had been 0.7 s.

## The takeover

It ran once, on 8be6bf2f, with seed 8202 of `big-zone takeover 1 --jobs 1000000 --seconds 200`, on 19 machines of 6 or 8 cores. The four standbys were 70 to 175 ms from the sink, with 1% loss. Links between zones had no delay and no cap. z01 was killed about 20 s before the order.

**All 1,000,000 jobs were taken over in 48.0 s,** and none was stranded. 0.5.0 took 40 and 72 s on other machines. The drill checked 14.7 million payments, and none was doubled, lost or early. The latest was 63.7 s late. The standbys' own moves had a p99 of 575 ms over the whole run.
Creating the jobs and copying them to the standbys took 332 s in all.
