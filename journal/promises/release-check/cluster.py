"""A real cluster inside this network namespace, and the faults that can be done to it.

Each process has a group id of its own. A flow is marked with its dialler's, so nft can cut any pair of processes in either direction."""

import asyncio, glob, http.client, json, os, shutil, signal, ssl, subprocess, time
from random import Random
from api import ROOT

random = Random()  # The faults' own, so that the traffic does not change a seed's faults.
CUSTODY = ROOT + '/custody'
FLAGS = '-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=64m -Dcustody.practice=off'
DISKS = 'wipe', 'rollback'
FAKETIME = next(iter(glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')), None)


def nft(text):
    subprocess.run(['nft', '-f', '-'], input=text, text=True, check=True)


class Cluster:
    def __init__(c, folder, zones=3, shards=1, replicas=3, workers=2, skew=False, settings=(), **_):
        c.dir, c.home, c.n, c.settings = folder, folder + '/home', replicas, settings
        c.fed, c.offsite = c.home + '/federation.json', folder + '/offsite'
        c.env = dict(os.environ, CUSTODY_HOME=c.home, NO_COLOR='1', CUSTODY_JAVA_OPTS=FLAGS)
        c.zones = [f'z{i + 1:02}' for i in range(zones)]
        c.sinks = ['sink'] if shards == 1 else [f'sink-{i + 1}-of-{shards}' for i in range(shards)]
        c.sites = c.zones + c.sinks
        c.replicas = {s: [f'{s}.{n + 1}' for n in range(replicas)] for s in c.sites}
        c.workers = {z: [f'{z}.w{n + 1}' for n in range(workers)] for z in c.zones}
        c.all_replicas, c.all_workers = sum(c.replicas.values(), []), sum(c.workers.values(), [])
        spare = [f'{c.sinks[0]}.{n + 1}' for n in range(replicas, 5 * replicas)]  # For recoveries.
        c.port = {r: 7000 + 2 * i for i, r in enumerate(c.all_replicas + spare)}
        c.gid = {p: 30001 + i for i, p in enumerate(c.all_replicas + c.all_workers + spare)} | {'client': os.getgid()}
        c.skew = {}
        if skew:  # The sink's clocks agree within a second, and zones' within a day.
            for s in c.sinks:
                c.skew.update(zip(c.replicas[s], random.sample([-0.45, 0.45, -0.2, 0.2, 0][:replicas], replicas)))
            for z, by in zip(c.zones, [-40000, 0, 40000] * 9):
                c.skew.update({p: by + random.uniform(-0.5, 0.5) for p in c.replicas[z] + c.workers[z]})
        c.procs, c.cuts, c.tls, c.exits = {}, {}, {}, []

    def cli(c, *args, timeout=120):
        return subprocess.run(
            [CUSTODY, *map(str, args)],
            cwd=c.dir,
            env=c.env,
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )

    def build_jar(c, version):
        out = f'{c.dir}/job{version}'
        os.makedirs(out + '/META-INF/services')
        source = open(os.path.dirname(os.path.abspath(__file__)) + '/Chain.java').read()
        with open(out + '/META-INF/services/custody.client.worker.Job', 'w') as file:
            file.write('Chain\nChain$Inbox\n')
        with open(out + '/Chain.java', 'w') as file:
            file.write(source.replace('VERSION = 1', f'VERSION = {version}'))
        return subprocess.Popen(
            [
                'bash',
                '-ec',
                '. cli/src/main/sh/find-jdk.sh; find_jdk; "$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "cli/target/lib/*" "$0/Chain.java";'
                '"$JAVA_HOME/bin/jar" cf "$0.jar" -C "$0" .',
                out,
            ],
            cwd=ROOT,
        )

    def back_up(c, site):
        for p in c.replicas[site]:
            c.send(p, signal.SIGSTOP)
        time.sleep(0.1)
        for p in c.replicas[site]:
            subprocess.run(['cp', '-a', '--sparse=always', c.folder(p) + '/data', f'{c.dir}/backup-{p}'], check=True)
        for p in c.replicas[site]:
            c.send(p, signal.SIGCONT)

    def restore(c, p):
        """A replica that is newer than the backup gets an empty disk."""
        shutil.rmtree(c.folder(p) + '/data', ignore_errors=True)
        if os.path.exists(backup := f'{c.dir}/backup-{p}'):
            subprocess.run(['cp', '-a', backup, c.folder(p) + '/data'], check=True)

    def up(c):
        builds = [c.build_jar(1), c.build_jar(2), subprocess.Popen([ROOT + '/verifier-go/build', c.dir + '/verifier'])]
        for s in c.sites:
            r = c.cli('init', s, *[f'127.0.0.1:{c.port[p]}' for p in c.replicas[s]], timeout=900)
            assert r.returncode == 0, r
        r = c.cli('federation', 'add', *[f'{c.home}/{s}/site.json' for s in c.sites])
        assert r.returncode == 0, r
        os.mkdir(c.offsite)
        r = c.cli('ledger', 'init-offsite', c.offsite)
        assert r.returncode == 0, r
        assert not any(build.wait() for build in builds)
        marks = ', '.join(f'{gid} : {gid + 1}' for gid in c.gid.values())
        nft(
            'table ip h {\n chain out { type filter hook output priority 0; ct state new ct mark 0 ct mark set meta skgid map { %s }; }\n'
            ' chain cuts { type filter hook input priority 0; }\n}' % marks
        )
        for p in c.all_replicas + c.all_workers:
            c.start(p)

    def folder(c, p):
        site, n = p.split('.')
        return f'{c.home}/{site}/' + ('worker' if n[0] == 'w' else 'replica-' + n)

    def start(c, p):
        if p in c.procs and c.procs[p].poll() is None:
            return
        role = (
            ['worker', '--jobs', c.dir + '/job1.jar', '--jobs', c.dir + '/job2.jar']
            if p in c.all_workers
            else ['sink', '--set', 'offsite=' + c.offsite]
            if p.startswith('sink')
            else ['node', *(x for s in c.settings for x in ('--set', s))]
        )
        env = dict(c.env)
        if p in c.skew:
            env.update(
                LD_PRELOAD=FAKETIME,
                FAKETIME=f'{c.skew[p]:+.3f}',
                FAKETIME_DONT_FAKE_MONOTONIC='1',
                FAKETIME_FORCE_MONOTONIC_FIX='0',
                NO_FAKE_STAT='1',
            )
        c.procs[p] = subprocess.Popen(
            [
                'setpriv',
                '--pdeathsig',
                'KILL',
                '--regid',
                str(c.gid[p]),
                '--clear-groups',
                CUSTODY,
                *role,
                '--dir',
                c.folder(p),
                '--federation',
                c.fed,
            ],
            cwd=c.dir,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=open(f'{c.dir}/{p}.log', 'ab'),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )

    def send(c, p, sig):
        if p in c.procs:
            c.procs[p].send_signal(sig)

    async def kill(c, p, sig=signal.SIGKILL):
        if proc := c.procs.pop(p, None):
            if proc.poll() is not None:
                c.exits.append((p, proc.returncode))
            proc.send_signal(sig)
            for i in range(1500):
                if proc.poll() is not None:
                    break
                if i == 1000:
                    proc.kill()
                await asyncio.sleep(0.02)

    def reap(c):
        """Notes each process that has ended by itself, and starts it again as its unit would."""
        for p, proc in list(c.procs.items()):
            if proc.poll() is not None:
                c.exits.append((p, proc.returncode))
                print('EXITED', p, proc.returncode, flush=True)
                c.start(p)

    def down(c):
        for p in c.procs.values():
            p.kill()
        for p in c.procs.values():
            p.wait()

    def cut(c, key, pairs=None, match=''):
        """Drops what a sends to b, for each (a, b). With no pairs, heals the cut of that key."""
        if pairs:
            c.cuts[key] = pairs, match
        else:
            c.cuts.pop(key, None)
        rules = ['flush chain ip h cuts']
        for pairs, match in c.cuts.values():
            for direction, field, ends in ('original', 'dport', pairs), ('reply', 'sport', [(b, a) for a, b in pairs]):
                items = {f'{c.gid[a] + 1} . {c.port[b] + i}' for a, b in ends if b in c.port for i in (0, 1)}
                if items:
                    rules.append(
                        f'add rule ip h cuts ct direction {direction} ct mark . th {field} {{ {", ".join(items)} }} {match} {"" if "reject" in match else "drop"}'
                    )
        nft('\n'.join(rules))

    def keys(c, site):
        return [
            json.load(open(f'{c.home}/{site}/site.json'))['tlsAuthority'].encode(),
            *(open(f'{c.home}/{site}/operator/tls.{x}', 'rb').read() for x in ('key', 'crt')),
        ]

    def role(c, p):
        site = p.split('.')[0]
        if site not in c.tls:
            t = c.tls[site] = ssl.create_default_context(cadata=c.keys(site)[0].decode())
            t.load_cert_chain(f'{c.home}/{site}/operator/tls.crt', f'{c.home}/{site}/operator/tls.key')
        h = http.client.HTTPSConnection('127.0.0.1', c.port[p] + 1, context=c.tls[site], timeout=1)
        try:
            h.request('GET', '/healthz')
            return json.loads(h.getresponse().read()).get('role')
        except (OSError, ValueError, http.client.HTTPException):
            return None
        finally:
            h.close()

    async def serves(c, site):
        return all(
            r in ('LEADER', 'FOLLOWER')
            for r in await asyncio.gather(*(asyncio.to_thread(c.role, p) for p in c.replicas[site]))
        )


def both(a, b):
    return [(x, y) for x in a for y in b if x != y] + [(y, x) for x in a for y in b if x != y]


def some_way(a, b, way):
    way = {'both': '<>', 'out': '>', 'in': '<'}.get(way) or random.choice(['<>', '<>', '>', '<'])
    return way, both(a, b) if way == '<>' else [(x, y) if way == '>' else (y, x) for x in a for y in b if x != y]


class Faults:
    """Each fault is noted with the sites that it touches, when it began, and when it was over. A restart is over once the replica is started."""

    KINDS = (
        'kill_leader kill_minority term_leader kill_site pause_leader pause_minority pause_site stutter wipe wipe rollback rollback isolate_leader leader_from_followers '
        'leader_from_one zone_zone zone_zone zone_alone zone_sink zones_sink leader_leader leader_outside leader_zone leader_workers workers_sink worker_sink workers_zone worker_leader '
        'kill_worker term_worker pause_worker kill_workers client_leader loss no_udp no_tcp flap'
    ).split()

    def __init__(f, c, client):
        f.c, f.client, f.log, f.busy, f.wiped = c, client, [], set(), set()

    async def play(f, kind, seconds, site=None, direction=None):
        c = f.c
        zone = site if site in c.zones else random.choice(c.zones)
        site = site or random.choice(c.sites)
        other = c.zones[c.zones.index(zone) - 1]
        sink = site if site in c.sinks else random.choice(c.sinks)
        lead = f.client.leader
        R = c.replicas
        rest = lambda ps: [p for p in c.all_replicas + c.all_workers if p not in ps]
        minority = random.sample(R[site], c.n // 2)
        worker = random.choice(c.workers[zone])
        procs, a, b, match, way = [], None, None, '', ''
        if kind in ('kill_leader', 'term_leader', 'pause_leader', 'stutter'):
            procs = [lead(site)]
        elif kind in ('kill_minority', 'pause_minority'):
            procs = minority
        elif kind in ('kill_site', 'pause_site'):
            procs = R[site]
        elif kind == 'kill_all':
            procs = c.all_replicas + c.all_workers
        elif kind in DISKS:
            procs = (
                ([lead(site)] + [p for p in minority if p != lead(site)])[: c.n // 2]
                if random.random() < 0.6
                else minority
            )
            if site in f.wiped or not await c.serves(site):
                return
        elif kind in ('kill_worker', 'term_worker', 'pause_worker'):
            procs = [worker]
        elif kind == 'kill_workers':
            procs = c.workers[zone]
        elif kind == 'isolate_leader':
            a = [lead(site)]
            b = rest(a)
        elif kind == 'leader_from_followers':
            a, b = [lead(site)], R[site]
        elif kind == 'leader_from_one':
            a = [lead(site)]
            b = [random.choice([p for p in R[site] if p not in a])]
        elif kind in ('zone_zone', 'flap'):
            a, b = R[zone], R[other]
        elif kind == 'zone_alone':
            a = R[zone] + c.workers[zone]
            b = rest(a)
        elif kind == 'zone_sink':
            a, b = R[zone], R[sink]
        elif kind == 'zones_sink':
            a, b = sum((R[z] for z in c.zones), []), R[sink]  # Workers go on paying, and no Seal can fence them.
        elif kind == 'leader_leader':
            a, b = [lead(zone)], [lead(random.choice([other, sink]))]
        elif kind == 'leader_outside':
            a, b = [lead(site)], rest(R[site] + c.workers.get(site, []))
        elif kind == 'leader_workers':
            a, b = [lead(site)], c.workers.get(site, c.all_workers)
        elif kind == 'leader_zone':
            a, b = [lead(site)], R[other] + c.workers[other]
        elif kind == 'workers_sink':
            a, b = c.workers[zone], R[sink]
        elif kind == 'worker_sink':
            a, b = [worker], R[sink]
        elif kind == 'workers_zone':
            a, b = c.workers[zone], R[zone]
        elif kind == 'worker_leader':
            a, b = [worker], [lead(zone)]
        elif kind == 'client_leader':
            a, b = ['client'], [lead(site)]
        elif kind == 'loss':
            a = R[site]
            b = rest(a)
            match = f'numgen random mod 100 < {random.choice([3, 10, 30])}'
        elif kind == 'no_tcp':
            a, b = R[zone], R[other] + R[sink]
            match = 'meta l4proto tcp'
        elif kind == 'no_udp':
            a = R[site]
            b = rest(a)
            match = 'meta l4proto udp'
        else:
            raise ValueError(kind)
        if f.busy & set(procs):
            return
        if a:
            way, pairs = some_way(a, b, direction)
        if a and not match and (direction == 'reject' or not direction and random.random() < 0.2):
            match = 'reject with icmp type ' + random.choice(['port-unreachable', 'host-unreachable'])
        names = lambda ps: (
            ','.join(ps)
            if len(ps) < 3
            else '+'.join(sorted({p.split('.')[0] + ('.w' if '.w' in p else '') for p in ps}))
        )
        entry = dict(
            kind=kind,
            what=f'{names(a)} {way} {names(b)} {match}' if a else names(procs),
            start=f.client.now(),
            end=None,
            sites=sorted(
                {
                    p.split('.')[0]
                    for p in procs
                    or (
                        a + b
                        if len(b) <= c.n or kind in ('leader_zone', 'leader_workers')
                        else a + ([sink] if kind == 'zones_sink' else b if kind == 'no_tcp' else [])
                    )
                }
            ),
        )
        f.log.append(entry)
        f.busy |= set(procs)
        print(f'[{entry["start"]:5.0f}] {kind} {entry["what"]} for {seconds:.0f} s', flush=True)
        end = time.monotonic() + seconds
        if kind == 'flap':
            while time.monotonic() < end:
                c.cut(id(entry), pairs)
                await asyncio.sleep(random.uniform(2, 4))
                c.cut(id(entry))
                await asyncio.sleep(random.uniform(0.05, 1))
        elif a:
            c.cut(id(entry), pairs, match)
            entry['on'] = f.client.now()
            await asyncio.sleep(seconds)
            entry['off'] = f.client.now()
            c.cut(id(entry))
        elif kind.startswith('pause') or kind == 'stutter':
            while time.monotonic() < end:
                for p in procs:
                    c.send(p, signal.SIGSTOP)
                await asyncio.sleep(random.uniform(0.1, 1.5) if kind == 'stutter' else seconds)
                for p in procs:
                    c.send(p, signal.SIGCONT)
                await asyncio.sleep(random.uniform(0.02, 0.3) if kind == 'stutter' else 0)
        else:
            if kind in DISKS:
                f.wiped.add(site)
            await asyncio.gather(
                *(c.kill(p, signal.SIGTERM if kind.startswith('term') else signal.SIGKILL) for p in procs)
            )
            if kind == 'wipe':
                for p in procs:
                    shutil.rmtree(c.folder(p) + '/data', ignore_errors=True)
            if kind == 'rollback':
                for p in procs:
                    await asyncio.to_thread(c.restore, p)
            await asyncio.sleep(seconds)
            for p in procs:
                c.start(p)
        entry['end'] = f.client.now()
        f.busy -= set(procs)
        if kind in DISKS:  # It counts towards the minority until it has caught up.
            for _ in range(300):
                if await c.serves(site):
                    await asyncio.sleep(5)
                    f.wiped.discard(site)
                    break
                await asyncio.sleep(1)
