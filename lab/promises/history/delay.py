"""delay.py MS: delays the packets that nft has marked, through a TUN device of this network namespace. Some datagrams come out of order, twice, or seconds late."""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import time

delay = int(sys.argv[1]) / 1000
tun = os.open('/dev/net/tun', os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(tun, 0x400454CA, struct.pack('16sH', b'slow', 0x1001))
subprocess.run(
    [
        'bash',
        '-ec',
        """ip link set lo mtu 9000; ip link set slow mtu 9000 txqueuelen 20000 up
  for x in all slow; do cd /proc/sys/net/ipv4/conf/$x; echo 1 > route_localnet; echo 1 > accept_local; echo 0 > rp_filter; done
  ip route add default dev slow table 7; ip rule add pref 20 table local; ip rule add pref 10 fwmark 7 table 7; ip rule del pref 0""",
    ],
    check=True,
)
print('ready', flush=True)
held, end = [], time.monotonic() + 7200
while (now := time.monotonic()) < end:
    while held and held[0][0] <= now:
        os.write(tun, heapq.heappop(held)[1])
    if select.select([tun], [], [], max(0.001, held[0][0] - now) if held else 1)[0]:
        packet = os.read(tun, 65536)
        due, x = time.monotonic() + delay, random.random() if packet[9] == 17 else 1
        heapq.heappush(held, (due + (random.random() * delay if x < 0.02 else 0), packet))
        if 0.02 < x < 0.025:
            heapq.heappush(held, (due + random.random() ** 3 * 8, packet))
