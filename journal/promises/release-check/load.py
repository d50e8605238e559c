"""The traffic: uneven moves, rivals, repeats, aborts, creates, retires, drains, policies and reads. Every loop ends with `on`."""

import asyncio, itertools, random, string
from api import RULES, K, L, T, Z, shard

M, J, D = Z.MoveReply, Z.JobInfo, Z.DrainInfo
HELD = J.WAITING, J.RUNNING, J.FAILED
chance = lambda p: random.random() < p


class Load:
    def __init__(g, k, jobs=800, rate=60, big=True, admin=True, hot=8, **_):
        g.k, g.c, g.size, g.rate, g.big, g.admin, g.hot = k, k.c, jobs, rate, big, admin, hot
        g.on, g.ids, g.jobs, g.where, g.old, g.work, g.drains, g.tail = (
            True,
            itertools.count(1),
            [],
            {},
            [],
            set(),
            [],
            {s: [] for s in k.c.sinks},
        )
        g.busy, g.secrets = {}, {}

    def go(g, work):
        task = g.k.spawn(work)
        g.work.add(task)
        task.add_done_callback(g.work.discard)
        return task

    def id(g, prefix):
        return f'{prefix}{next(g.ids)}'

    def other(g, zone):
        return random.choices(*zip(*[(z, 3 if z == 'z01' else 1) for z in g.c.zones if z != zone]))[0]

    def pick(g):
        return g.jobs[int(len(g.jobs) * random.random() ** 3)] if chance(0.8) else random.choice(g.jobs[-40:])

    def remember(g, zone, **call):
        if len(g.old) < 20000:
            g.old.append((zone, call))
        else:
            g.old[random.randrange(len(g.old))] = zone, call

    async def judge(g, why, job, epoch):
        """The job's head and last payment, straight after the word that this epoch has ended."""
        await g.k.ask(
            shard(job, g.c.sinks), 0, (why, job, epoch, g.k.wall + g.k.now()), get_heads=K.GetHeadsRequest(jobs=[job])
        )

    def creation(g, job, delay, last=10**9):
        filler = 'x' * (
            random.choice([9000, 9000, 40000, 300000])
            if g.big and delay >= 2000 and chance(0.03)
            else random.randrange(40)
        )
        secret = ''.join(random.choices(string.ascii_letters, k=22))
        filler = secret + filler
        g.secrets[secret[4:-4]] = job  # Compression may join its ends to their neighbours.
        return Z.CreateJobRequest(
            job=job,
            kind='chain',
            labels={'c': random.choice('abcd'), 'g': str(random.randrange(12))},
            state=f'{delay},{last},{random.getrandbits(48):012x},{filler}'.encode(),
            request_id=g.id('c'),
        )

    async def create(g, zone, request):
        reply = await g.k.ask(zone, create_job=request)
        g.remember(zone, create_job=request)
        if reply and reply.created and request.job not in g.where:
            g.where[request.job] = zone
            g.jobs.append(request.job)
        if reply and reply.created:
            await g.k.ask(zone, get_job=Z.GetJobRequest(job=request.job))

    def home(g, request):
        """Without changing policies, z03 has one rule throughout, which bars the class d."""
        return random.choice([z for z in g.c.zones if g.admin or (z, request.labels['c']) != ('z03', 'd')])

    async def found(g):
        if not g.admin:
            await g.k.ask('z03', set_policy=Z.SetPolicyRequest(policy=Z.Policy(stay='labels.c != "d"')))
            await asyncio.sleep(3)
        for first, end, delays in (0, g.hot, [20]), (g.hot, 50, [200, 400]), (50, g.size, [2000, 5000, 11000, 30000]):
            requests = [g.creation(f'j{n}', random.choice(delays)) for n in range(first, end)]
            await asyncio.gather(*(g.create(g.home(r), r) for r in requests))

    async def find(g, job):
        zone = g.where[job]
        for _ in range(5):
            info = await g.k.ask(zone, get_job=Z.GetJobRequest(job=job))
            if info and info.status in HELD:
                g.where[job] = zone
                return zone, info.epoch
            if info and info.status == J.SEALED:
                return zone, info.epoch
            if info and info.status == J.RETIRED:
                if job in g.jobs:
                    g.jobs.remove(job)
                    g.go(g.judge('read retired', job, info.epoch))
                break
            if info and info.destination and chance(0.3):
                g.go(g.judge('read departed', job, info.epoch))
            zone = info and info.destination or random.choice(g.c.zones)
        return None, 0

    async def send(g, zone, request, lane=None, after=0, fresh=True):
        if after:
            await asyncio.sleep(after)
        reply = await g.k.ask(zone, lane, move=request)
        if fresh:
            g.remember(zone, move=request)
        if reply and reply.outcome in (M.DONE, M.RETURNED, M.RETIRED) and fresh:
            if reply.outcome != M.RETIRED:
                g.where[request.job] = reply.zone
            g.go(g.judge(M.Outcome.Name(reply.outcome), request.job, request.epoch))
            if chance(0.4):
                for z in zone, request.to:
                    g.go(g.k.ask(z, get_job=Z.GetJobRequest(job=request.job)))
        return reply

    async def abort(g, zone, job, after):
        await asyncio.sleep(after)
        await g.k.ask(zone, abort=Z.AbortRequest(job=job))

    async def retire(g, zone, job, after=0):
        await asyncio.sleep(after)
        request = Z.RetireJobRequest(job=job, reason=g.id('r'))
        reply = await g.k.ask(zone, retire_job=request)
        if reply and reply.retired:
            g.go(g.judge('retired', job, reply.job.epoch))
            g.remember(zone, retire_job=request)

    async def move(g, job, zone=None, epoch=0):
        if g.busy.get(job, 0) > 2:
            return
        g.busy[job] = g.busy.get(job, 0) + 1
        try:
            if not zone:
                zone, epoch = await g.find(job)
            if not zone:
                return

            def request():
                return Z.MoveRequest(
                    job=job,
                    to=zone if chance(0.01) else g.other(zone),
                    epoch=max(1, epoch + random.choice([0] * 40 + [-2, -1, 1])),
                    request_id=g.id('m'),
                    reason=random.choice(['', 'why']),
                    patience_ms=random.choice([0, 0, 0, 1, 30, 1000, 4000]),
                )

            first = request()
            soon = lambda: random.choice([0, 0, 0.002, 0.01, 0.03, 0.2, 3]) * random.random()
            if chance(0.12):
                g.go(g.send(zone, request(), after=soon()))
            if chance(0.15):
                g.go(g.send(zone, first, 1, soon()))
            if chance(0.02):
                twin = request()
                twin.request_id = first.request_id
                g.go(g.send(zone, twin, after=soon()))
            if chance(0.12):
                g.go(g.abort(zone, job, soon()))
            if chance(0.03) and job[0] == 'n':
                g.go(g.retire(random.choice([zone, first.to]), job, soon()))
            if chance(0.05):  # The next hop is asked for before this one is done.
                g.go(
                    g.send(
                        first.to,
                        Z.MoveRequest(job=job, to=g.other(first.to), epoch=epoch + 1, request_id=g.id('m')),
                        after=soon(),
                    )
                )
            return await g.send(zone, first)
        finally:
            g.busy[job] -= 1

    async def chase(g, job):
        zone, epoch = None, 0
        while g.on:
            reply = await g.move(job, zone, epoch)
            zone, epoch = (reply.zone, reply.epoch) if reply and reply.outcome in (M.DONE, M.RETURNED) else (None, 0)
            await asyncio.sleep(random.choice([0, 0, 0.05, 0.3, 1]) if zone else 0.3)

    async def rush(g, job):
        """Moves a job on from wherever it is held, without waiting for "done". While the sink is away its unconfirmed records pile up."""
        asked = set()
        while g.on:
            for zone in g.c.zones:
                info = await g.k.ask(zone, 0, get_job=Z.GetJobRequest(job=job))
                if info and info.status in HELD and (info.epoch not in asked or chance(0.05)):
                    asked.add(info.epoch)
                    g.go(g.send(zone, Z.MoveRequest(job=job, to=g.other(zone), epoch=info.epoch, request_id=g.id('m'))))
                    if chance(0.3):
                        g.go(g.abort(zone, job, random.random() * 0.02))
            await asyncio.sleep(0.25)

    async def new(g):
        job = g.id('n')
        request = g.creation(job, random.choice([30, 200, 2000]), random.choice([1, 2, 5, 30, 100]))
        zone = random.choice(g.c.zones)
        if chance(0.3):
            g.go(g.create(random.choice(g.c.zones), g.creation(job, 200, 20)))
        if chance(0.2):
            g.go(g.create(zone, request))
        if chance(0.1):
            again = Z.CreateJobRequest()
            again.CopyFrom(request)
            again.request_id = g.id('c')
            g.go(g.create(zone, again))
        if chance(0.1):
            g.go(g.retire(zone, job, random.random() * 0.05))
        await g.create(zone, request)

    async def repeat(g):
        zone, call = g.old[-1 - int(len(g.old) * random.random() ** 4)]
        await (g.create(zone, call['create_job']) if 'create_job' in call else g.k.ask(zone, **call))

    async def read(g):
        job = g.pick()
        if chance(0.6):
            await g.k.ask(random.choice(g.c.zones), random.randrange(2), get_job=Z.GetJobRequest(job=job))
        else:
            await g.k.ask(shard(job, g.c.sinks), random.randrange(2), get_heads=K.GetHeadsRequest(jobs=[job]))

    async def traffic(g):
        while g.on:
            pace = g.rate * random.choice([0.2, 0.5, 1, 1, 1, 3])
            for _ in range(60):
                await asyncio.sleep(0.05)
                for _ in range(int(pace * 0.05 * 2 + random.random()) * (g.on and len(g.work) < 8000)):
                    x = random.random()
                    g.go(g.move(g.pick()) if x < 0.5 else g.read() if x < 0.8 else g.repeat() if x < 0.95 else g.new())
            if g.on and chance(0.08):
                for job in random.sample(g.jobs, min(300, len(g.jobs))):
                    g.go(g.move(job))

    async def listing(g, zone, **more):
        after, name = '', g.id('l')
        for _ in range(1000):
            page = await g.k.ask(zone, 0, name, list_jobs=Z.ListJobsRequest(after=after, **more))
            if not page or not (after := page.next):
                return

    async def survey(g, zone):
        while g.on:
            await asyncio.sleep(random.uniform(1, 3))
            await g.k.ask(zone, get_consistency=Z.GetConsistencyRequest())
            await g.k.ask(zone, get_policy=Z.GetPolicyRequest())
            await g.k.ask(zone, list_transfers=Z.ListTransfersRequest())
            if chance(0.3):
                await g.listing(zone, labels={'g': str(random.randrange(12))}, limit=random.choice([7, 1000]))

    async def govern(g, zone):
        while g.on:
            await asyncio.sleep(random.uniform(1, 9))
            if chance(0.12):
                await g.k.ask(zone, 0, close=Z.CloseRequest())
                await asyncio.sleep(random.uniform(0, 3))
                await g.k.ask(zone, 0, reopen=Z.ReopenRequest())
                continue
            now = await g.k.ask(zone, get_policy=Z.GetPolicyRequest())
            rule = lambda p: random.choice(list(RULES)) if chance(p) else ''

            def change():
                stay = f'labels.c != "{random.choice("abcd")}"' if chance(0.12) else ''
                return g.k.ask(
                    zone,
                    set_policy=Z.SetPolicyRequest(
                        policy=Z.Policy(enter=rule(0.4), leave=rule(0.2), stay=stay),
                        if_version=now.version,
                        evict_per_minute=1200,
                    ),
                )

            if now:
                await asyncio.gather(*(change() for _ in range(1 + chance(0.3))))

    async def steer(g, zone, name):
        await asyncio.sleep(random.uniform(0, 2))
        x = random.random()
        update = lambda **m: g.k.ask(zone, 0, update_drain=Z.UpdateDrainRequest(id=name, **m))
        if x < 0.2:
            await update(state=D.CANCELLED)
        elif x < 0.4:
            await update(state=D.PAUSED)
            await asyncio.sleep(random.uniform(0, 4))
            await update(state=D.RUNNING)
        elif x < 0.6:
            await update(per_minute=random.choice([0, 6000]))

    async def watch(g, zone, name):
        g.drains.append((zone, name))
        g.go(g.steer(zone, name))
        cursor = 0
        for _ in range(5000):
            news = await g.k.ask(zone, watch_drain=Z.WatchDrainRequest(id=name, cursor=cursor))
            if not news and not g.on:
                break
            if not news:
                await asyncio.sleep(1)
                continue
            for moved in news.done:
                g.where[moved.job] = moved.to
                g.go(g.judge('drained', moved.job, moved.epoch - 1))
            cursor = news.cursor
            if news.drain.state in (D.FINISHED, D.CANCELLED) and not news.done:
                break
        await g.k.ask(zone, 0, 'ended', get_drain=Z.GetDrainRequest(id=name))
        return news

    async def drain(g, zone):
        whole = g.admin and chance(0.2)
        plan = Z.DrainPlan(
            id=g.id('d'),
            labels={}
            if whole
            else {'g': str(random.randrange(12))}
            if chance(0.6) or not g.admin
            else {'c': random.choice('abcd')},
            to=[g.other(zone)] if chance(0.3) else [],
            per_minute=random.choice([0, 0, 3000, 9000]),
        )
        plan.to_standbys = not plan.to and chance(0.4)
        if not await g.k.ask(zone, start_drain=Z.StartDrainRequest(plan=plan)):
            return
        news = await g.watch(zone, plan.id)
        if news and news.drain.state == D.FINISHED and whole:  # No job may be left here unnamed, nor pay from here.
            after = ''
            for _ in range(100):
                page = await g.k.ask(zone, 0, ('drained', plan.id), list_jobs=Z.ListJobsRequest(after=after))
                if not page or not (after := page.next):
                    break
        await g.k.ask(zone, start_drain=Z.StartDrainRequest(plan=plan))
        if whole:
            await g.k.ask(zone, 0, reopen=Z.ReopenRequest())
        return plan.id

    async def drainer(g):
        while g.on:
            await asyncio.sleep(random.uniform(2, 10))
            g.on and g.go(g.drain(random.choice(g.c.zones)))

    async def follow(g, sink, rows, forever=True):
        """Follows the ledger by `after`, keeping each page."""
        after = K.ListPaymentsReply.FromString(rows[-1]).payments[-1].sequence if rows else 0
        while g.on or not forever:
            page = await g.k.ask(
                sink, None if forever else 0, record=False, list_payments=K.ListPaymentsRequest(after=after)
            )
            if page and page.payments:
                rows.append(page.SerializeToString())
                after = page.payments[-1].sequence
            if page and not page.next:
                if not forever:
                    return
                await asyncio.sleep(0.1)

    def start(g):
        g.go(g.traffic())
        for job in g.jobs[: g.hot // 2] + g.jobs[g.hot : g.hot + 4]:
            g.go(g.chase(job))
        for job in g.jobs[g.hot - 1 : g.hot] + g.jobs[g.hot + 4 : g.hot + 7]:
            g.go(g.rush(job))
        for sink in g.c.sinks:
            g.go(g.follow(sink, g.tail[sink]))
        for zone in g.c.zones:
            g.go(g.survey(zone))
            g.admin and g.go(g.govern(zone))
        g.go(g.drainer())

    async def evidence(g, restored):
        """Once nothing moves: every zone's tree, jobs and drains, and every shard's heads and ledger."""
        ask = lambda site, **call: g.k.ask(site, 1, record=False, **call)
        e = dict(taken=[], doubts=[], trees={}, held={}, heads={}, ledger={}, drains={}, zones={}, tail=g.tail)

        async def pages(site, name, make, follow, start):
            found = []
            for _ in range(100000):
                page = await ask(site, **{name: make(start)})
                if page is None:
                    await asyncio.sleep(0.2)
                    continue
                found.append(page.SerializeToString())
                if not (start := follow(page)):
                    return found

        for s in g.c.sinks:
            e['ledger'][s] = []
            await g.follow(s, e['ledger'][s], False)
        for attempt in range(20):
            before = [await ask(z, get_zone=Z.GetZoneRequest()) for z in g.c.zones]
            e['time'] = g.k.now()
            for z in g.c.zones:
                e['trees'][z] = await pages(
                    z,
                    'list_records',
                    lambda i: Z.ListRecordsRequest(from_index=i),
                    lambda p: p.next_index if p.next_index < p.size else 0,
                    0,
                )
                e['held'][z] = await pages(z, 'list_jobs', lambda a: Z.ListJobsRequest(after=a), lambda p: p.next, '')
            for s in g.c.sinks:
                e['heads'][s] = await pages(
                    s, 'list_heads', lambda a: K.ListHeadsRequest(after=a), lambda p: p.next, ''
                )
            e['taken'], e['doubts'] = [], []
            for s in g.c.sinks:
                e['doubts'] += await pages(
                    s, 'list_in_doubt', lambda a: K.ListInDoubtRequest(**{'from': a}), lambda p: p.next, b''
                )
                wanted = [
                    dict(job=j.job, position=n)
                    for page in e['heads'][s]
                    for j in K.HeadsReply.FromString(page).jobs
                    if j.HasField('head')
                    for n in range(j.head.position + 1)
                ]
                while wanted:
                    if page := await ask(s, get_taken_records=T.GetTakenRecordsRequest(records=wanted[:1000])):
                        e['taken'].append(page.SerializeToString())
                        del wanted[: page.next_index]
            for z, name in g.drains:
                if z in restored:
                    continue
                e['drains'][z, name] = await pages(
                    z, 'get_drain', lambda i: Z.GetDrainRequest(id=name, moved_from=i), lambda p: p.next_moved, 0
                ) + await pages(z, 'get_drain', lambda a: Z.GetDrainRequest(id=name, after=a), lambda p: p.next, '')
            for s in g.c.sinks:
                await g.follow(s, e['ledger'][s], False)
            after = [await ask(z, get_zone=Z.GetZoneRequest()) for z in g.c.zones]
            e['still'] = all(
                a.tree_size == b.tree_size and not a.unconfirmed and not a.unsettled for a, b in zip(before, after)
            )
            if e['still']:
                break
            await asyncio.sleep(1.5)
        e['zones'] = {z: info.SerializeToString() for z, info in zip(g.c.zones, after)}
        return e
