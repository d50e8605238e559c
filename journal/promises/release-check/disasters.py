"""Lost sites, played by the manual's steps. Also the exports, and the search of the disks."""

import asyncio, base64, collections, hashlib, json, os, shutil, signal, subprocess
from api import INSTRUCTION_SECRET, ROOT, K, L, Z
from cluster import both, some_way


class Disasters:
    def __init__(d, g, faults, bulk=0, way='both', **_):
        d.g, d.k, d.c, d.f, d.bulk, d.way = g, g.k, g.c, faults, bulk, way
        d.events, d.exports, d.commands, d.searches = [], [], [], []

    def say(d, *words):
        print(f'[{d.k.now():5.0f}]', *words, flush=True)

    async def cli(d, *args, may_exit=(0,)):
        began = d.k.now()
        r = await asyncio.to_thread(d.c.cli, *args, timeout=400)
        text = (r.stdout + r.stderr).strip()
        d.say('custody', *args[:4], f'exited with {r.returncode} after {d.k.now() - began:.1f} s:', text[-500:])
        d.commands.append(dict(args=args[:4], good=r.returncode in may_exit, text=text[-1000:]))
        return r

    async def heads(d):
        rows = {}
        for sink in d.c.sinks:
            after = ''
            while True:
                page = await d.k.ask(sink, 1, record=False, list_heads=K.ListHeadsRequest(after=after, limit=5000))
                if not page:
                    await asyncio.sleep(0.3)
                    continue
                rows |= {row.job: row for row in page.jobs if row.HasField('head')}
                if not (after := page.next):
                    break
        return rows

    async def protect(d):
        await asyncio.gather(
            *(d.cli('standby', 'set', z, '--in', ','.join(o for o in d.c.zones if o != z)) for z in d.c.zones)
        )
        await d.cli('code', 'accept')

    async def copied(d):
        for z in d.c.zones:
            for _ in range(240):
                info = await d.k.ask(z, 0, record=False, get_zone=Z.GetZoneRequest())
                if info and not info.protection.waiting_jobs:
                    break
                await asyncio.sleep(0.5)

    async def export(d, when):
        """Keeps the federation file too, since a recovery removes the replicas that confirmed the export."""
        jobs, path = list(await d.heads()), f'{d.c.dir}/export-{len(d.exports)}'
        await d.cli('lineage', 'export', '--out', path, *jobs)
        shutil.copy(d.c.fed, path + '.federation')
        d.exports.append(dict(when=when, jobs=jobs, path=path, chains={}))

    def verify(d):
        """Has both verifiers read every export."""
        for x in d.exports:
            path = x['path']
            java = d.c.cli('verify', path, '--federation', path + '.federation', timeout=400)
            go = subprocess.run([d.c.dir + '/verifier', path + '.federation', path], capture_output=True, text=True)
            for line in map(json.loads, open(path) if os.path.exists(path) else []):
                if 'job' in line:
                    chain = x['chains'][line['job']] = []
                elif 'record' in line:
                    chain.append(hashlib.sha256(b'\0' + base64.b64decode(line['record'])).digest())
            x['confirmed'] = {line.split('"')[1] for line in go.stdout.splitlines() if 'The sink confirmed' in line}
            x.update(exits=[java.returncode, go.returncode], text=java.stderr[-300:] + go.stderr[-300:])
            d.say(f'exported {len(x["chains"])} lineages {x["when"]}, {len(x["confirmed"])} confirmed')

    async def create_bulk(d):
        """Of each way's jobs, `bulk` are moved by name, and a third as many by a drain."""
        for way, zone in ('out', 'z01'), ('in', 'z02'):
            requests = [d.g.creation(f'{way}{n}', 60000) for n in range(d.bulk * 4 // 3)]
            for n, request in enumerate(requests):
                request.labels.update(c='a', g=way if n >= d.bulk else 'named')
                request.state = request.state[:200]
            for first in range(0, len(requests), 1000):
                await asyncio.gather(*(d.k.ask(zone, 1, create_job=r) for r in requests[first : first + 1000]))

    async def fill_links(d, event):
        """In mid-drain, cuts z01 from its peers, and then seals jobs both ways. Counts them at the sink."""
        c, g, routes = d.c, d.g, (('out', 'z01', 'z03'), ('in', 'z02', 'z01'))
        rows = await d.heads()
        for way, zone, to in routes:
            await d.k.ask(
                zone,
                start_drain=Z.StartDrainRequest(
                    plan=Z.DrainPlan(id='bulk-' + way, labels={'g': way}, to=[to], per_minute=d.bulk)
                ),
            )
        await asyncio.sleep(6)
        c.cut('links', some_way(c.replicas['z01'], c.replicas['z02'] + c.replicas['z03'], d.way)[1])
        for n in range(d.bulk):
            for way, zone, to in routes:
                job = f'{way}{n}'
                d.k.spawn(
                    d.k.ask(
                        zone, 1, move=Z.MoveRequest(job=job, to=to, epoch=rows[job].head.epoch, request_id=g.id('m'))
                    )
                )
        for _ in range(8):
            await asyncio.sleep(2)
            sealed = collections.Counter(
                (r.head.zone, r.head.peer) for r in (await d.heads()).values() if r.head.type == L.SEAL
            )
            if min(sealed[route[1:]] for route in routes) >= d.bulk:
                break
        drains = [(await d.k.ask(zone, get_drain=Z.GetDrainRequest(id='bulk-' + way))).drain for way, zone, _ in routes]
        event['sealed'] = dict(sealed)
        d.say('Seals with no verdict at the sink:', dict(sealed), 'drains:', [(x.moved, x.total) for x in drains])

    def begin(d, kind, site):
        """To the checks of time, a disaster is a fault at every site until its procedure ends."""
        event = dict(kind=kind, site=site, what=site, sites=d.c.sites, start=d.k.now(), end=None, left=[], lost=[])
        d.f.log.append(event)
        d.events.append(event)
        d.say(kind, site)
        return event

    async def take_over(d, event):
        """Kills a standby's leader as soon as its first Takeovers are in its tree."""

        async def size():
            return (await d.k.ask('z02', 0, record=False, get_zone=Z.GetZoneRequest()) or Z.ZoneInfo()).tree_size

        event['struck'] = d.k.now()
        order = d.k.spawn(d.cli('takeover', 'z01', may_exit=(0, 1)))
        while (
            not order.done()
            and not (await d.k.ask(d.c.sinks[0], 0, record=False, get_sink=K.GetSinkRequest()) or K.SinkInfo()).absences
        ):
            await asyncio.sleep(0.02)
        before = await size()
        while not order.done() and await size() <= before + d.bulk // 10:
            await asyncio.sleep(0.02)
        await d.f.play('kill_leader', 3, 'z02')
        event['said'] = (await order).stdout
        event['left'] = [
            job
            for job, row in (await d.heads()).items()
            if row.head.type != L.RETIRE
            and 'z01'
            in (
                [row.head.zone, row.head.peer]
                if row.head.type == L.SEAL
                else [row.head.peer]
                if row.head.type == L.ABORT
                else [row.head.zone]
            )
        ]
        d.say(len(event['left']), 'jobs are left')
        await d.export('without z01')
        event['back'] = d.k.now()

    async def cut_zone(d):
        """z01 is alive throughout, and its clients still reach it. So does one of its workers reach the sink."""
        c = d.c
        event = d.begin('cut_zone', 'z01')
        inside = c.replicas['z01'] + c.workers['z01']
        if d.bulk:
            await d.fill_links(event)
        c.cut('zone', both(inside[:-1], [p for p in c.all_replicas + c.all_workers if p not in inside]))
        c.cut('links')
        await d.take_over(event)
        c.cut('zone')
        event['end'] = d.k.now()

    async def lose_zone(d):
        """z01 returns from the backup of the set-up. One worker ran throughout, and the other wakes with its old jobs."""
        c = d.c
        event = d.begin('lose_zone', 'z01')
        replicas = c.replicas['z01']
        if d.bulk:
            await d.fill_links(event)
        c.send('z01.w1', signal.SIGSTOP)
        await asyncio.gather(*map(c.kill, replicas))
        c.cut('links')
        for p in replicas:
            await asyncio.to_thread(c.restore, p)
        await d.take_over(event)
        for p in replicas:
            c.start(p)
        c.send('z01.w1', signal.SIGCONT)
        while not (await d.k.ask('z01', 0, record=False, get_zone=Z.GetZoneRequest()) or Z.ZoneInfo()).restored:
            await asyncio.sleep(0.5)
        d.say('z01 knows that it was restored')
        await asyncio.sleep(15)
        for p in c.workers['z01']:
            await c.kill(p, signal.SIGTERM)
            c.start(p)
        await d.cli('keys', 'add-signing', *map(c.folder, replicas))
        await d.cli('keys', 'rotate-signing', 'z01')
        listed = await d.cli('zone', 'recover', 'z01', '--accept-risk', '--csv', may_exit=(0, 1))
        event['lost'] = [line.split(',')[0] for line in listed.stdout.splitlines()[1:]]
        await asyncio.gather(*(d.g.retire('z01', job) for job in event['lost']))
        event['end'] = d.k.now()

    async def lose_sink(d, alive=False):
        c, sink = d.c, d.c.sinks[0]
        event = d.begin('lose_sink', sink)
        old = c.replicas[sink]
        new = [f'{sink}.{int(p.split(".")[1]) + c.n}' for p in old]
        if alive:
            c.cut(
                'sink',
                both(old, [p for p in c.all_replicas + c.all_workers if p not in old and not p.startswith('z01')]),
            )
        else:
            await asyncio.gather(*map(c.kill, old))
        c.cut('operator', both(old, ['client']))  # The command refuses to replace a sink that it reaches.
        await d.cli(
            'ledger', 'recover', sink, '--from', c.offsite, '--accept-risk', *(f'127.0.0.1:{c.port[p]}' for p in new)
        )
        c.cut('operator')
        await asyncio.sleep(5 * alive)
        c.replicas[sink] = new
        c.all_replicas = sum(c.replicas.values(), [])
        for p in new:
            c.start(p)
        await d.cli('federation', 'add', f'{c.home}/{sink}/site.json')
        await d.cli('ledger', 'recover', sink)
        await asyncio.gather(*map(c.kill, old))
        c.cut('sink')
        for p in old:
            shutil.rmtree(c.folder(p), ignore_errors=True)
        event['end'] = d.k.now()

    async def cut_sink(d):
        """The old sink runs on, and z01 still reaches it. So does the client, for 5 s after the claim."""
        await d.lose_sink(alive=True)

    async def search(d, since):
        """Notes which sites' disks have each job's secret, and which may. Returns whether only those do."""
        c, secrets = d.c, d.g.secrets | {INSTRUCTION_SECRET: 'an instruction'}
        allowed = {}
        for z in c.zones:
            after = ''
            while page := await d.k.ask(z, 1, record=False, list_jobs=Z.ListJobsRequest(after=after)):
                infos = await asyncio.gather(
                    *(d.k.ask(z, 1, record=False, get_job=Z.GetJobRequest(job=j.job)) for j in page.jobs)
                )
                allowed |= {j.job: {z, j.standby} - {''} for j in infos}
                if not (after := page.next):
                    break
        with open(c.dir + '/secrets', 'w') as file:
            file.write('\n'.join(secrets))

        def grep(folder):
            out = subprocess.run(
                ['grep', '-rahoFf', c.dir + '/secrets', folder],
                capture_output=True,
                text=True,
                env=dict(os.environ, LC_ALL='C'),
            ).stdout
            return {secrets[word] for word in out.split()}

        folders = {p: c.folder(p) for p in c.all_replicas} | {'offsite': c.offsite}
        found = {p: await asyncio.to_thread(grep, folder) for p, folder in folders.items()}
        extra = sum(p.split('.')[0] not in allowed.get(job, ()) for p, jobs in found.items() for job in jobs)
        d.searches.append(dict(seconds=d.k.now() - since, found=found, allowed=allowed))
        d.say(f'{extra} states are yet to be erased, {d.k.now() - since:.0f} s after the last move')
        return not extra
