"""What cannot be undone, played by the manual's steps under load: an upgrade from the release before, and a write-off."""

import asyncio
import json
import random
import signal

from disasters import Disasters
from faults import both


class Changes(Disasters):
    def __init__(self, *more):
        super().__init__(*more)
        self.finalized = {}  # By site, when the command had succeeded.

    async def restart(self, p, old):
        c, site = self.cluster, p.split('.')[0]
        while any(x.split('.')[0] == site for x in self.faults.busy if isinstance(x, str)):
            await asyncio.sleep(0.5)
        entry = dict(kind='upgrade', what=p, sites=[site], start=self.client.now(), end=None)
        self.faults.log.append(entry)
        self.faults.busy.add(p)
        await c.kill(p, signal.SIGTERM)
        (c.old.add if old else c.old.discard)(p)
        c.start(p)
        await asyncio.sleep(4)
        while not await c.serves(site):
            await asyncio.sleep(0.5)
        entry['end'] = self.client.now()
        self.faults.busy.discard(p)
        self.say(p, 'runs the', 'earlier' if old else 'new', 'release')

    async def upgrade(self):
        """Sites go one process at a time, side by side, and each goes back once. Each is finalized as soon as it may be."""
        c = self.cluster
        workers_done = {z: asyncio.Event() for z in c.zones}

        async def roll(site):
            await asyncio.sleep(random.uniform(0, 15))
            replicas = random.sample(c.replicas[site], c.n)
            for p, old in [(replicas[0], False), (replicas[1], False), (replicas[0], True), (replicas[2], False), (replicas[0], False)]:
                await self.restart(p, old)
            for p in c.workers.get(site, []):
                await self.restart(p, False)
            if site in c.zones:
                workers_done[site].set()
            await asyncio.gather(*(done.wait() for done in workers_done.values()))
            await asyncio.sleep(random.uniform(0, 12))
            await self.cli('finalize', site, tries=15)
            self.finalized[site] = self.client.now()

        await asyncio.gather(*map(roll, c.sites))
        await asyncio.sleep(3)
        await self.configure(c.zones)
        await self.start_delivery()
        await self.load.found_live()
        self.load.start_live()
        for s in c.sinks:
            while not (await self.info(s)).offsite.backup_time_ms:
                await asyncio.sleep(0.5)
        await self.copied()

    async def write_off(self, zone):
        """The zone is cut off, but one of its workers still reaches the sink. Once it is written off it comes back, and talks on."""
        c = self.cluster
        event = self.begin('write_off', zone)
        inside = c.replicas[zone] + c.workers[zone]
        c.cut('zone', both(inside[:-1], [p for p in c.all_replicas + c.all_workers if p not in inside]))
        event['ordered'] = self.client.now()
        await asyncio.sleep(random.uniform(0, 6))
        fault = self.side_fault(zone, 4)
        command = 'federation', 'write-off', zone, '--accept-risk', '--force', '--json'
        first = await self.cli(*command)
        event.update(listed_at=next(self.client.count), listed=self.client.now(), counts={})
        c.lost.add(zone)
        for s in c.sinks:
            event['counts'][s] = (await self.info(s)).payments
        await fault
        await self.export('without ' + zone)
        c.cut('zone')
        event['back'] = self.client.now()
        await asyncio.sleep(15)
        again = await self.cli(*command)
        event['lists'] = [[json.loads(line) for line in r.stdout.splitlines()] for r in (first, again)]
        event['end'] = self.client.now()
