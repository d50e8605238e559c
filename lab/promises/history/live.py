"""More traffic: instructions from a sender, pauses, queries, upgrades and undone drains."""

import asyncio
import random

from api import INSTRUCTION_SECRET, C, K, L, V, Z, shard
from client import SENDER
from load import Load, chance


class LiveLoad(Load):
    def __init__(self, k, live=120, **more):
        super().__init__(k, **more)
        self.unsent = set()
        self.live, self.sent, self.paused = [f'v{n}' for n in range(live)], [], set()

    async def found_live(self):
        requests = [self.creation(job, random.choice([1000, 5000, 3600000])) for job in self.live]
        for request in requests:
            request.kind = 'inbox'
        await asyncio.gather(*(self.create(self.home(r), r) for r in requests))

    async def head(self, job):
        reply = await self.client.ask(shard(job, self.cluster.sinks), 0, get_heads=K.GetHeadsRequest(jobs=[job]))
        return reply.jobs[0] if reply and reply.jobs[0].HasField('head') else None

    def pick_live(self):
        return self.live[int(len(self.live) * random.random() ** 4)] if chance(0.6) else random.choice(self.live)

    def pick_small(self):
        """The jobs of a large drain are left to that drain."""
        return job if (job := self.pick_live())[1] != 'b' else 'v0'

    def pick_any(self):
        return self.pick_live() if chance(0.5) else self.pick()

    async def as_sender(self, site, **call):
        """The sender gives up a site that is silent for 4 s, since the job may have been taken over."""
        try:
            return await asyncio.wait_for(self.client.ask(site, SENDER, 'sender', **call), 4)
        except asyncio.TimeoutError:
            return None

    async def instruct(self):
        """The sender knows only what the sink tells it, and repeats a call until it is acknowledged. Some calls repeat old keys, a few with another body."""
        again = self.sent and chance(0.2)
        suffix = 'other' * bool(again and chance(0.3))
        job, keys = (
            random.choice(self.sent)
            if again
            else (self.pick_live(), [self.id('k') for _ in range(random.choice([1, 1, 1, 2, 9]))])
        )
        request = V.SendToJobRequest(
            job=job, instructions=[dict(key=key, body=f'{key}{suffix} {INSTRUCTION_SECRET}'.encode()) for key in keys]
        )
        if not again:
            self.unsent.add((job, keys[0]))
        for attempt in range(1 if again else 200):
            await asyncio.sleep(min(attempt * 0.3, 3))
            found = await self.as_sender(shard(job, self.cluster.sinks), get_heads=K.GetHeadsRequest(jobs=[job]))
            if not found:
                continue
            if found.jobs[0].stranded_by:
                return
            head = found.jobs[0].head
            zone = head.zone if chance(0.95) else random.choice(self.cluster.zones)
            if chance(0.1):
                self.go(self.client.ask(zone, 1, send_to_job=request))
            reply = await self.as_sender(zone, send_to_job=request)
            if reply and reply.accepted:
                self.sent.append((job, keys))
                self.unsent.discard((job, keys[0]))
                return

    async def query(self):
        job = self.pick_any()
        if row := await self.head(job):
            await self.client.ask(
                row.head.zone if chance(0.7) else self.where[job],
                query_job=V.QueryJobRequest(job=job, question=self.id('q')),
            )

    async def reassign(self, job, name, request):
        zone, request.epoch = await self.find(job)
        if not zone:
            return
        request.job, request.reason = job, self.id('p')
        reply = await self.unless_lost(self.client.ask(zone, **{name: request}), zone)
        self.remember(zone, **{name: request})
        return reply and reply.done

    async def unless_lost(self, call, zone):
        """A zone that is written off may never answer, and its jobs go on elsewhere."""
        task = self.client.spawn(call)
        while not (await asyncio.wait([task], timeout=1))[0]:
            if zone in self.cluster.lost:
                task.cancel()
                return None
        return task.result()

    async def pause(self):
        job = self.pick_any()
        if job in self.paused or job[0] == 'n':
            return
        self.paused.add(job)
        if await self.reassign(job, 'pause_job', V.PauseJobRequest(paused=True)):
            await self.client.ask(shard(job, self.cluster.sinks), 0, 'paused', get_heads=K.GetHeadsRequest(jobs=[job]))
            await asyncio.sleep(random.choice([0, 1, 5, 20]))
            await self.client.ask(
                shard(job, self.cluster.sinks), 0, 'still paused', get_heads=K.GetHeadsRequest(jobs=[job])
            )
        await self.resume(job)
        self.paused.discard(job)

    async def resume(self, job):
        while not (row := await self.head(job)) or row.paused and row.head.type != L.RETIRE and not row.stranded_by:
            if row and self.where[job] in self.cluster.lost:
                self.where[job] = row.head.zone
            if not await self.reassign(job, 'pause_job', V.PauseJobRequest()):
                await asyncio.sleep(0.5)

    async def upgrade(self):
        await self.reassign(random.choice(self.live + self.jobs[:200]), 'upgrade_job', C.UpgradeJobRequest(version=2))

    async def undo(self, zone, name, receiver):
        request = Z.UndoDrainRequest(drain=dict(zone=zone, id=name), id=self.id('u'))
        if (info := await self.client.ask(receiver, undo_drain=request)) and info.plan.id:
            await self.watch(receiver, info.plan.id)

    async def drain(self, zone):
        if (name := await super().drain(zone)) and chance(0.6):
            await asyncio.gather(*(self.undo(zone, name, z) for z in self.cluster.zones if z != zone))

    async def live_traffic(self):
        calls = {
            self.instruct: 50,
            self.query: 25,
            lambda: self.move(self.pick_small()): 15,
            self.pause: 6,
            self.upgrade: 3,
        }
        while self.on:
            await asyncio.sleep(random.expovariate(self.rate))
            if len(self.work) < 8000:
                self.go(random.choices(list(calls), list(calls.values()))[0]())

    def start_live(self):
        self.go(self.live_traffic())

    async def settle(self):
        """Waits until the bank has every payment so far, and every inbox is empty. Returns how far the bank should be."""
        for _ in range(45):
            ends = {
                s: await self.client.ask(s, 0, record=False, get_sink=K.GetSinkRequest()) for s in self.cluster.sinks
            }
            await asyncio.sleep(2)
            infos = {
                s: await self.client.ask(s, 0, record=False, get_sink=K.GetSinkRequest()) for s in self.cluster.sinks
            }
            rows = await asyncio.gather(*map(self.head, self.live))
            if all(
                x.delivery.through >= ends[s].payments and not x.delivery.delayed_jobs and not x.released_in_doubt
                for s, x in infos.items()
            ) and all(row and (row.stranded_by or row.live.accepted == row.live.consumed) for row in rows):
                break
        return {s: x.payments for s, x in ends.items()}
