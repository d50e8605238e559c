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
        self.restarts = asyncio.Semaphore(2)  # More at once starve a small machine, and with it the client.

    async def restart(self, p, old):
        async with self.restarts:
            await self.swap_release(p, old)

    async def swap_release(self, p, old):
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
        while site in c.sites and not await c.serves(site):
            await asyncio.sleep(0.5)
        entry['end'] = self.client.now()
        self.faults.busy.discard(p)
        self.say(p, 'runs the', 'earlier' if old else 'new', 'release')

    async def half_upgrade(self):
        """Some of each site's processes are upgraded, so that the next steps meet both releases."""
        c = self.cluster

        async def roll(site):
            for p in random.sample(c.replicas[site], random.randint(1, c.n - 1)) + c.workers.get(site, [])[:1]:
                await self.restart(p, False)

        await asyncio.gather(*map(roll, c.sites))

    async def upgrade(self):
        """Sites go one process at a time, side by side, and one replica and one worker go back once. Each site is finalized when it is done."""
        c = self.cluster

        async def roll(site):
            await asyncio.sleep(random.uniform(0, 15))
            first, *rest = random.sample(c.replicas[site], c.n)
            workers = c.workers.get(site, c.deliverers * (site == c.sinks[0]))
            for p in first, rest[0], *workers[:1]:
                await self.restart(p, False)
            for p in first, *workers[:1]:
                await self.restart(p, True)
            for p in *rest[1:], first, *workers:
                await self.restart(p, False)
            await asyncio.sleep(random.uniform(0, 12))
            await self.cli('finalize', site, tries=15)

        await asyncio.gather(*map(roll, c.serving() + c.sinks))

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
