"""The traffic that 0.4.0 adds: instructions, pauses, queries, upgrades and undone drains."""

import asyncio, random
from api import INSTRUCTION_SECRET, C, K, L, V, Z, shard
from load import D, Load, chance


class LiveLoad(Load):
    def __init__(g, k, live=120, **more):
        super().__init__(k, **more)
        g.live, g.sent, g.paused = [f'v{n}' for n in range(live)], [], set()

    async def found(g):
        await super().found()
        requests = [g.creation(job, random.choice([1000, 5000, 3600000])) for job in g.live]
        for request in requests:
            request.kind = 'inbox'
        await asyncio.gather(*(g.create(g.home(r), r) for r in requests))

    async def head(g, job):
        reply = await g.k.ask(shard(job, g.c.sinks), 0, get_heads=K.GetHeadsRequest(jobs=[job]))
        return reply.jobs[0] if reply and reply.jobs[0].HasField('head') else None

    def pick_live(g):
        return g.live[int(len(g.live) * random.random() ** 4)]

    def pick_any(g):
        return g.pick_live() if chance(0.5) else g.pick()

    async def instruct(g):
        """One call in five repeats an acknowledged key, with another body."""
        if g.sent and chance(0.2):
            job, keys = random.choice(g.sent)
            suffix = 'again'
        else:
            job, keys, suffix = g.pick_live(), [g.id('k') for _ in range(random.choice([1, 1, 1, 2, 9]))], ''
        request = V.SendToJobRequest(
            job=job, instructions=[dict(key=key, body=f'{key}{suffix} {INSTRUCTION_SECRET}'.encode()) for key in keys]
        )
        for _ in range(4):
            zone = g.where[job] if chance(0.95) else random.choice(g.c.zones)
            if chance(0.1):
                g.go(g.k.ask(zone, 1, send_to_job=request))
            reply = await g.k.ask(zone, send_to_job=request)
            if reply and reply.accepted:
                g.sent.append((job, keys))
                return
            await asyncio.sleep(0.3)
            await g.find(job)

    async def query(g):
        job = g.pick_any()
        if row := await g.head(job):
            await g.k.ask(
                row.head.zone if chance(0.7) else g.where[job], query_job=V.QueryJobRequest(job=job, question=g.id('q'))
            )

    async def reassign(g, job, name, request):
        zone, request.epoch = await g.find(job)
        if not zone:
            return
        request.job, request.reason = job, g.id('p')
        reply = await g.k.ask(zone, **{name: request})
        g.remember(zone, **{name: request})
        return reply and reply.done

    async def pause(g):
        job = g.pick_any()
        if job in g.paused or job[0] == 'n':
            return
        g.paused.add(job)
        if await g.reassign(job, 'pause_job', V.PauseJobRequest(paused=True)):
            await g.k.ask(shard(job, g.c.sinks), 0, 'paused', get_heads=K.GetHeadsRequest(jobs=[job]))
            await asyncio.sleep(random.choice([0, 1, 5, 20]))
            await g.k.ask(shard(job, g.c.sinks), 0, 'still paused', get_heads=K.GetHeadsRequest(jobs=[job]))
        await g.resume(job)
        g.paused.discard(job)

    async def resume(g, job):
        while not (row := await g.head(job)) or row.paused and row.head.type != L.RETIRE:
            if not await g.reassign(job, 'pause_job', V.PauseJobRequest()):
                await asyncio.sleep(0.5)

    async def upgrade(g):
        await g.reassign(random.choice(g.live + g.jobs[:200]), 'upgrade_job', C.UpgradeJobRequest(version=2))

    async def undo(g, zone, name, receiver):
        request = Z.UndoDrainRequest(drain=dict(zone=zone, id=name), id=g.id('u'))
        if (info := await g.k.ask(receiver, undo_drain=request)) and info.plan.id:
            await g.watch(receiver, info.plan.id)

    async def drain(g, zone):
        if (name := await super().drain(zone)) and chance(0.6):
            await asyncio.gather(*(g.undo(zone, name, z) for z in g.c.zones if z != zone))

    async def live_traffic(g):
        calls = {g.instruct: 50, g.query: 25, lambda: g.move(g.pick_live()): 15, g.pause: 6, g.upgrade: 3}
        while g.on:
            await asyncio.sleep(random.expovariate(g.rate))
            if len(g.work) < 8000:
                g.go(random.choices(list(calls), list(calls.values()))[0]())

    def start(g):
        super().start()
        g.go(g.live_traffic())

    async def consume(g):
        """Gives every live job 40 s to empty its inbox."""
        for _ in range(40):
            rows = await asyncio.gather(*map(g.head, g.live))
            if all(row and row.live.accepted == row.live.consumed for row in rows):
                return
            await asyncio.sleep(1)
