# The whole estate

## The questions

These were written before the machines were started. One machine cannot answer them: the estate's states and their copies are over 100 GB, and its processes need over 100 cores.

1. With 40 zones, 4 million jobs, 20,000 payments a second and 30,000 moves a minute, do the promises and floors hold through a drain to many receivers, a takeover and killed leaders?
2. What rate of moves do 40 zones on 19 machines hold, with p99 under 500 ms? The floor is 400,000 a minute.
3. How soon do the 500,000 jobs of a dead worker pay again? The floor is 12 s.
4. After the first run: does the estate pass whole with the mended sink? Does a million-job takeover keep its floors? Do 200 zones start?
