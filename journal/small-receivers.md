# A million jobs and receivers that are too small

## The questions

These were written before the machines were started. One machine cannot answer them, since it can neither cut a disk's power nor hold three copies of 17 GB in each of three zones.

1. A zone of a million jobs is drained to receivers that have too little disk for it all, through a power loss and a dead worker. Is anything lost, does any process exit by itself, and does any move stall for 30 s?
2. Does a takeover of a million jobs still keep its floor of 90 s, now that one function judges each job and work reserves its room?
