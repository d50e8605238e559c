# A second carrier, over TCP

## On separate machines

One machine cannot say how fast a drain is with no cap on its uplink: its replicas share five cores and one disk, and its proxy ends each TCP connection.

1. With real packets, 1% loss and a disk for each replica, does the million-job zone drain within the floor of 70 s?
2. Which thread limits it then, and what does a byte cost?
3. Through 1 Gbit/s, which both carriers can fill, does TCP lengthen stops or other moves? And does a drain go on if TCP is blocked half way?
