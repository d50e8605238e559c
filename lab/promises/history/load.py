"""The traffic: uneven moves, rivals, repeats, aborts, creates, retires, drains, policies and reads. Every loop ends with `on`."""

import asyncio
import itertools
import random
import string

from api import RULES, B, K, T, Z, shard

M, J, D = Z.MoveReply, Z.JobInfo, Z.DrainInfo
HELD = J.WAITING, J.RUNNING, J.FAILED
chance = lambda p: random.random() < p


class Load:
    def __init__(self, k, jobs=800, rate=60, big=True, admin=True, hot=8, stay=12, **_):
        self.stay, self.restored = stay / 100, set()
        self.keep_open = False  # While a drain of large states needs its zones.
        self.client, self.cluster, self.size, self.rate, self.big, self.admin, self.hot = (
            k,
            k.cluster,
            jobs,
            rate,
            big,
            admin,
            hot,
        )
        self.on, self.ids, self.jobs, self.where, self.old, self.work, self.drains, self.tail = (
            True,
            itertools.count(1),
            [],
            {},
            [],
            set(),
            [],
            {s: [] for s in k.cluster.sinks},
        )
        self.busy, self.ended, self.handed, self.secrets, self.large = {}, [], [], {}, set()

    def go(self, work):
        task = self.client.spawn(work)
        self.work.add(task)
        task.add_done_callback(self.work.discard)
        return task

    def given(self, sink, reader, sequence):
        """A reader has just been given this payment. The log is looked at afterwards, so it can only be further on."""
        self.handed.append(
            (
                sink,
                reader,
                self.client.now(),
                sequence,
                self.cluster.offsite.shipped(sink) if self.cluster.offsite else None,
            )
        )

    def id(self, prefix):
        return f'{prefix}{next(self.ids)}'

    def other(self, zone):
        return random.choices(*zip(*[(z, 3 if z == 'z01' else 1) for z in self.cluster.zones if z != zone]))[0]

    def pick(self):
        return self.jobs[int(len(self.jobs) * random.random() ** 3)] if chance(0.8) else random.choice(self.jobs[-40:])

    def remember(self, zone, **call):
        if len(self.old) < 20000:
            self.old.append((zone, call))
        else:
            self.old[random.randrange(len(self.old))] = zone, call

    async def judge(self, why, job, epoch):
        """The job's head and last payment, straight after the word that this epoch has ended."""
        await self.client.ask(
            shard(job, self.cluster.sinks),
            0,
            (why, job, epoch, self.client.wall + self.client.now()),
            get_heads=K.GetHeadsRequest(jobs=[job]),
        )

    def creation(self, job, delay, last=10**9, size=0):
        """Each state has a secret, which a search of the disks can find."""
        size = size or (
            random.choice([9000, 9000, 40000, 300000])
            if self.big and delay >= 2000 and chance(0.03)
            else random.randrange(40)
        )
        secret = ''.join(random.choices(string.ascii_letters, k=22))
        filler = secret + random.randbytes(size // 2).hex()
        self.secrets[secret[4:-4]] = job  # Compression may join its ends to their neighbours.
        if size > 8000:
            self.large.add(job)
        return Z.CreateJobRequest(
            job=job,
            kind='chain',
            labels={'c': random.choice('abcd'), 'g': str(random.randrange(12))},
            state=f'{delay},{last},{random.getrandbits(48):012x},{filler}'.encode(),
            request_id=self.id('c'),
        )

    async def create(self, zone, request):
        reply = await self.client.ask(zone, create_job=request)
        self.remember(zone, create_job=request)
        if reply and reply.created and request.job not in self.where:
            self.where[request.job] = zone
            self.jobs.append(request.job)
        if reply and reply.created:
            await self.client.ask(zone, get_job=Z.GetJobRequest(job=request.job))

    def home(self, request):
        """Without changing policies, z03 has one rule throughout, which bars the class d."""
        return random.choice([z for z in self.cluster.zones if self.admin or (z, request.labels['c']) != ('z03', 'd')])

    async def found(self):
        if not self.admin:
            await self.client.ask('z03', set_policy=Z.SetPolicyRequest(policy=Z.Policy(stay='labels.c != "d"')))
            await asyncio.sleep(3)
        for first, end, delays in (
            (0, self.hot, [20]),
            (self.hot, 50, [200, 400]),
            (50, self.size, [2000, 5000, 11000, 30000]),
        ):
            requests = [self.creation(f'j{n}', random.choice(delays)) for n in range(first, end)]
            await asyncio.gather(*(self.create(self.home(r), r) for r in requests))

    async def find(self, job):
        zone = self.where[job]
        for _ in range(5):
            info = await self.client.ask(zone, get_job=Z.GetJobRequest(job=job))
            if info and info.status in HELD:
                self.where[job] = zone
                return zone, info.epoch
            if info and info.status == J.SEALED:
                return zone, info.epoch
            if info and info.status == J.RETIRED:
                if job in self.jobs:
                    self.jobs.remove(job)
                    self.go(self.judge('read retired', job, info.epoch))
                break
            if info and info.destination and chance(0.3):
                self.go(self.judge('read departed', job, info.epoch))
            zone = info and info.destination or random.choice(self.cluster.zones)
        return None, 0

    async def send(self, zone, request, lane=None, after=0, fresh=True):
        if after:
            await asyncio.sleep(after)
        reply = await self.client.ask(zone, lane, move=request)
        if fresh:
            self.remember(zone, move=request)
        if reply and reply.outcome in (M.DONE, M.RETURNED, M.RETIRED) and fresh:
            if reply.outcome != M.RETIRED:
                self.where[request.job] = reply.zone
            self.go(self.judge(M.Outcome.Name(reply.outcome), request.job, request.epoch))
            if chance(0.4):
                for z in zone, request.to:
                    self.go(self.client.ask(z, get_job=Z.GetJobRequest(job=request.job)))
        return reply

    async def abort(self, zone, job, after):
        await asyncio.sleep(after)
        await self.client.ask(zone, abort=Z.AbortRequest(job=job))

    async def retire(self, zone, job, after=0):
        await asyncio.sleep(after)
        request = Z.RetireJobRequest(job=job, reason=self.id('r'))
        reply = await self.client.ask(zone, retire_job=request)
        if reply and reply.retired:
            self.go(self.judge('retired', job, reply.job.epoch))
            self.remember(zone, retire_job=request)

    async def move(self, job, zone=None, epoch=0):
        if self.busy.get(job, 0) > 2:
            return
        self.busy[job] = self.busy.get(job, 0) + 1
        try:
            if not zone:
                zone, epoch = await self.find(job)
            if not zone:
                return

            def request():
                return Z.MoveRequest(
                    job=job,
                    to=zone if chance(0.01) else self.other(zone),
                    epoch=max(1, epoch + random.choice([0] * 40 + [-2, -1, 1])),
                    request_id=self.id('m'),
                    reason=random.choice(['', 'why']),
                    patience_ms=random.choice([0, 0, 0, 1, 30, 1000, 4000]),
                )

            first = request()
            soon = lambda: random.choice([0, 0, 0.002, 0.01, 0.03, 0.2, 3]) * random.random()
            if chance(0.12):
                self.go(self.send(zone, request(), after=soon()))
            if chance(0.15):
                self.go(self.send(zone, first, 1, soon()))
            if chance(0.02):
                twin = request()
                twin.request_id = first.request_id
                self.go(self.send(zone, twin, after=soon()))
            if chance(0.12):
                self.go(self.abort(zone, job, soon()))
            if chance(0.03) and job[0] == 'n':
                self.go(self.retire(random.choice([zone, first.to]), job, soon()))
            if chance(0.05):  # The next hop is asked for before this one is done.
                self.go(
                    self.send(
                        first.to,
                        Z.MoveRequest(job=job, to=self.other(first.to), epoch=epoch + 1, request_id=self.id('m')),
                        after=soon(),
                    )
                )
            return await self.send(zone, first)
        finally:
            self.busy[job] -= 1

    async def chase(self, job):
        zone, epoch = None, 0
        while self.on:
            reply = await self.move(job, zone, epoch)
            zone, epoch = (reply.zone, reply.epoch) if reply and reply.outcome in (M.DONE, M.RETURNED) else (None, 0)
            await asyncio.sleep(random.choice([0, 0, 0.05, 0.3, 1]) if zone else 0.3)

    async def rush(self, job):
        """Moves a job on from wherever it is held, without waiting for "done". While the sink is away its unconfirmed records pile up."""
        asked = set()
        while self.on:
            for zone in self.cluster.zones:
                info = await self.client.ask(zone, 0, get_job=Z.GetJobRequest(job=job))
                if info and info.status in HELD and (info.epoch not in asked or chance(0.05)):
                    asked.add(info.epoch)
                    self.go(
                        self.send(
                            zone, Z.MoveRequest(job=job, to=self.other(zone), epoch=info.epoch, request_id=self.id('m'))
                        )
                    )
                    if chance(0.3):
                        self.go(self.abort(zone, job, random.random() * 0.02))
            await asyncio.sleep(0.25)

    async def new(self):
        job = self.id('n')
        request = self.creation(job, random.choice([30, 200, 2000]), random.choice([1, 2, 5, 30, 100]))
        zone = random.choice(self.cluster.zones)
        if chance(0.3):
            self.go(self.create(random.choice(self.cluster.zones), self.creation(job, 200, 20)))
        if chance(0.2):
            self.go(self.create(zone, request))
        if chance(0.1):
            again = Z.CreateJobRequest()
            again.CopyFrom(request)
            again.request_id = self.id('c')
            self.go(self.create(zone, again))
        if chance(0.1):
            self.go(self.retire(zone, job, random.random() * 0.05))
        await self.create(zone, request)

    async def repeat(self):
        zone, call = self.old[-1 - int(len(self.old) * random.random() ** 4)]
        await (self.create(zone, call['create_job']) if 'create_job' in call else self.client.ask(zone, **call))

    async def read(self):
        job = self.pick()
        if chance(0.6):
            await self.client.ask(
                random.choice(self.cluster.zones), random.randrange(2), get_job=Z.GetJobRequest(job=job)
            )
        else:
            await self.client.ask(
                shard(job, self.cluster.sinks), random.randrange(2), get_heads=K.GetHeadsRequest(jobs=[job])
            )

    async def traffic(self):
        while self.on:
            pace = self.rate * random.choice([0.2, 0.5, 1, 1, 1, 3])
            for _ in range(60):
                await asyncio.sleep(0.05)
                for _ in range(int(pace * 0.05 * 2 + random.random()) * (self.on and len(self.work) < 8000)):
                    x = random.random()
                    self.go(
                        self.move(self.pick())
                        if x < 0.5
                        else self.read()
                        if x < 0.8
                        else self.repeat()
                        if x < 0.95
                        else self.new()
                    )
            if self.on and chance(0.08):
                for job in random.sample(self.jobs, min(300, len(self.jobs))):
                    self.go(self.move(job))

    async def listing(self, zone, **more):
        after, name = '', self.id('l')
        for _ in range(1000):
            page = await self.client.ask(zone, 0, name, list_jobs=Z.ListJobsRequest(after=after, **more))
            if not page or not (after := page.next):
                return

    async def survey(self, zone):
        while self.on:
            await asyncio.sleep(random.uniform(1, 3))
            await self.client.ask(zone, get_consistency=Z.GetConsistencyRequest())
            await self.client.ask(zone, get_policy=Z.GetPolicyRequest())
            await self.client.ask(zone, list_transfers=Z.ListTransfersRequest())
            if chance(0.3):
                await self.listing(zone, labels={'g': str(random.randrange(12))}, limit=random.choice([7, 1000]))

    async def govern(self, zone):
        while self.on:
            await asyncio.sleep(random.uniform(1, 9))
            if not self.keep_open and chance(0.12):
                await self.client.ask(zone, 0, close=Z.CloseRequest())
                await asyncio.sleep(random.uniform(0, 3))
                await self.client.ask(zone, 0, reopen=Z.ReopenRequest())
                continue
            now = await self.client.ask(zone, get_policy=Z.GetPolicyRequest())
            rule = lambda p: random.choice(list(RULES)) if chance(p) else ''

            def change():
                stay = (
                    f'labels.c != "{random.choice("abcd")}"'
                    if chance(self.stay)
                    else now.stay
                    if now and chance(self.stay)
                    else ''
                )
                return self.client.ask(
                    zone,
                    set_policy=Z.SetPolicyRequest(
                        policy=Z.Policy(enter=rule(0.4), leave=rule(0.2), stay=stay),
                        if_version=now.version,
                        evict_per_minute=1200,
                    ),
                )

            if now:
                await asyncio.gather(*(change() for _ in range(1 + chance(0.3))))

    async def steer(self, zone, name):
        await asyncio.sleep(random.uniform(0, 2))
        x = random.random()
        update = lambda **m: self.client.ask(zone, 0, update_drain=Z.UpdateDrainRequest(id=name, **m))
        if x < 0.2:
            await update(state=D.CANCELLED)
        elif x < 0.4:
            await update(state=D.PAUSED)
            await asyncio.sleep(random.uniform(0, 4))
            await update(state=D.RUNNING)
        elif x < 0.6:
            await update(per_minute=random.choice([0, 6000]))

    async def watch(self, zone, name, steer=True):
        self.drains.append((zone, name))
        if steer:
            self.go(self.steer(zone, name))
        cursor = 0
        for _ in range(5000):
            news = await self.client.ask(zone, watch_drain=Z.WatchDrainRequest(id=name, cursor=cursor))
            if not news and (not self.on or zone in self.restored):
                break
            if not news:
                await asyncio.sleep(1)
                continue
            for moved in news.done:
                self.where[moved.job] = moved.to
                self.go(self.judge('drained', moved.job, moved.epoch - 1))
            cursor = news.cursor
            if news.drain.state in (D.FINISHED, D.CANCELLED) and not news.done:
                break
        await self.client.ask(zone, 0, 'ended', get_drain=Z.GetDrainRequest(id=name))
        return news

    async def drain(self, zone):
        whole = self.admin and not self.keep_open and chance(0.2)
        plan = Z.DrainPlan(
            id=self.id('d'),
            labels={}
            if whole
            else {'g': str(random.randrange(12))}
            if chance(0.6) or not self.admin
            else {'c': random.choice('abcd')},
            to=[self.other(zone)] if chance(0.3) else [],
            per_minute=random.choice([0, 0, 3000, 9000]),
        )
        plan.to_standbys = not plan.to and chance(0.4)
        if not await self.client.ask(zone, start_drain=Z.StartDrainRequest(plan=plan)):
            return
        news = await self.watch(zone, plan.id)
        if news and news.drain.state == D.FINISHED and whole:  # No job may be left here unnamed, nor pay from here.
            after = ''
            for _ in range(100):
                page = await self.client.ask(zone, 0, ('drained', plan.id), list_jobs=Z.ListJobsRequest(after=after))
                if not page or not (after := page.next):
                    break
        self.ended.append((zone, plan.id))
        await self.client.ask(zone, start_drain=Z.StartDrainRequest(plan=plan))
        if whole:
            await self.client.ask(zone, 0, reopen=Z.ReopenRequest())
        return plan.id

    async def drainer(self):
        while self.on:
            await asyncio.sleep(random.uniform(2, 10))
            self.go(self.drain(random.choice(self.cluster.zones)))

    async def follow(self, sink, rows, forever=True):
        """Follows the ledger by `after`, keeping each page."""
        after = K.ListPaymentsReply.FromString(rows[-1]).payments[-1].sequence if rows else 0
        while self.on or not forever:
            page = await self.client.ask(
                sink, None if forever else 0, record=False, list_payments=K.ListPaymentsRequest(after=after)
            )
            if page and page.payments:
                rows.append(page.SerializeToString())
                after = page.payments[-1].sequence
                self.given(sink, 'follower', after)
            if page is None:
                await asyncio.sleep(0.2)
            if page and not page.next:
                if not forever:
                    return
                await asyncio.sleep(0.1)

    def start(self):
        self.go(self.traffic())
        for job in self.jobs[: self.hot // 2] + self.jobs[self.hot : self.hot + 4]:
            self.go(self.chase(job))
        for job in self.jobs[self.hot - 1 : self.hot] + self.jobs[self.hot + 4 : self.hot + 7]:
            self.go(self.rush(job))
        for sink in self.cluster.sinks:
            self.go(self.follow(sink, self.tail[sink]))
        for zone in self.cluster.zones:
            self.go(self.survey(zone))
        for zone in self.cluster.zones * self.admin:
            self.go(self.govern(zone))
        self.go(self.drainer())

    async def evidence(self):
        """Once nothing moves: every zone's tree, jobs and drains, and every shard's heads and ledger."""
        ask = lambda site, **call: self.client.ask(site, 1, record=False, **call)
        e = dict(trees={}, held={}, heads={}, ledger={}, drains={}, zones={}, tail=self.tail)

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

        for s in self.cluster.sinks:
            e['ledger'][s] = []
            await self.follow(s, e['ledger'][s], False)
        for attempt in range(20):
            before = [await ask(z, get_zone=Z.GetZoneRequest()) for z in self.cluster.zones]
            e['time'] = self.client.now()
            for z in self.cluster.zones:
                e['trees'][z] = await pages(
                    z,
                    'list_records',
                    lambda i: Z.ListRecordsRequest(from_index=i),
                    lambda p: p.next_index if p.next_index < p.size else 0,
                    0,
                )
                e['held'][z] = await pages(z, 'list_jobs', lambda a: Z.ListJobsRequest(after=a), lambda p: p.next, '')
            for s in self.cluster.sinks:
                e['heads'][s] = await pages(
                    s, 'list_heads', lambda a: K.ListHeadsRequest(after=a), lambda p: p.next, ''
                )
            e.update(taken=[], doubts=[], answers=[])
            for s in self.cluster.sinks:
                e['doubts'] += await pages(
                    s, 'list_in_doubt', lambda a: K.ListInDoubtRequest(**{'from': a}), lambda p: p.next, b''
                )
                e['answers'] += await pages(
                    s, 'list_answers', lambda a: B.ListAnswersRequest(**{'from': a}), lambda p: p.next, b''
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
            for z, name in self.drains:
                reply = await ask(z, get_drain=Z.GetDrainRequest(id=name))
                if not reply and z in self.restored:
                    continue
                if z in self.cluster.lost and reply.drain.unsettled:
                    continue  # Those moves never settle, so the zone refuses the list.
                e['drains'][z, name] = await pages(
                    z, 'get_drain', lambda i: Z.GetDrainRequest(id=name, moved_from=i), lambda p: p.next_moved, 0
                ) + await pages(z, 'get_drain', lambda a: Z.GetDrainRequest(id=name, after=a), lambda p: p.next, '')
            for s in self.cluster.sinks:
                await self.follow(s, e['ledger'][s], False)
            after = [await ask(z, get_zone=Z.GetZoneRequest()) for z in self.cluster.zones]
            e['still'] = all(
                z in self.cluster.lost or a.tree_size == b.tree_size and not a.unconfirmed and not a.unsettled
                for z, a, b in zip(self.cluster.zones, before, after)
            )
            if e['still']:
                break
            await asyncio.sleep(1.5)
        e['zones'] = {z: info.SerializeToString() for z, info in zip(self.cluster.zones, after)}
        return e
