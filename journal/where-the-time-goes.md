# Where the time goes

## The questions

These were written before the machines were started. One test machine cannot answer them: three copies of 17 GB at each end are over 100 GB, and its replicas share one disk.

1. How long does the million-job zone take to drain with all 17 GB, and how far is that from the limit? Which phase and which machine hold it up?
2. With no cap on the uplink, what rate does it reach, and what limits it?
3. What do a sick zone and a takeover wait for?

The smallest cluster that answers them has 19 machines: one for each replica of five zones and the sink, and one for the drill.
