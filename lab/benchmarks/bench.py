#!/usr/bin/env python3
"""bench.py SCENARIO NAME=CHECKOUT[:FLAGSET]...   One drill each, in turn. A run's idle end overlaps the next one's set-up."""
import glob, json, os, re, shutil, subprocess, sys, threading, time
SETS = dict(old='', off='-Dahead.off=true')
ROOT = os.environ.get('BENCH_DIR', '/tmp/bench'); os.makedirs(ROOT, exist_ok=True)

def read(path):
    try: return open(path).read()
    except OSError: return ''

def children(out):
    found = {}
    for f in glob.glob('/proc/[0-9]*/cmdline'):
        m = re.search('--dir=' + out + '/cluster/([^\0]*)', read(f))
        if m: found[f.split('/')[2]] = m[1].replace('/', '-')
    return found

def kind(name): return 'sink' if name.startswith('sink') else ('w' if 'worker' in name else 'z') + ('1' if name.startswith('z01') else 'R')

def sample(pids):
    used = {}
    for pid, name in pids.items():
        for key, f in [(kind(name), f'/proc/{pid}/stat')] + [(None, t) for t in glob.glob(f'/proc/{pid}/task/*/stat')]:
            s = read(f)
            if not s: continue
            thread = s[s.index('(') + 1:s.rindex(')')]; fields = s[s.rindex(')') + 2:].split()
            key = key or ('gc' if re.match('GC |G1 |Z|VM Thr', thread) else 'jit' if 'Compiler' in thread else 'rocks' if 'rocksdb' in thread else 'udp1' if thread.startswith('udp') and kind(name) == 'z1' else None)
            if key: used[key] = used.get(key, 0) + (int(fields[11]) + int(fields[12])) * 1e7
        m = re.search(r'\nwrite_bytes: (\d+)', read(f'/proc/{pid}/io'))
        if m: used['W' + kind(name)] = used.get('W' + kind(name), 0) + int(m[1])
    return used

def disk():
    began = time.time(); subprocess.run(f'dd if=/dev/zero of={ROOT}/dd bs=1M count=300 oflag=dsync status=none; rm {ROOT}/dd', shell=True)
    return round(300 / (time.time() - began))

def run(name, checkout, flags, scenario, quiet):
    out = f'{ROOT}/{name}'; shutil.rmtree(out, ignore_errors=True); os.makedirs(out + '-gc', exist_ok=True)
    env = dict(os.environ, CUSTODY_JAVA_OPTS=f'-Xlog:gc:file={out}-gc/%p.log:timemillis ' + SETS[flags])
    lines = [json.loads(l) for l in open(scenario)]
    at = next(l['at_ms'] for l in lines if l['op'] == 'drain') / 1000; last = max(l.get('at_ms', 0) for l in lines) / 1000
    rate = disk(); start = time.time()
    drill = subprocess.Popen(['./custody', 'drill', scenario, '--out', out], cwd=checkout, env=env, stdout=open(out + '.log', 'w'), stderr=subprocess.STDOUT)
    while 'Issuing' not in read(out + '.log') and drill.poll() is None: time.sleep(.05)
    began = time.time(); pids = children(out); samples = []
    time.sleep(max(0, at - .1))
    while drill.poll() is None and time.time() < began + last + 60:
        samples.append((time.time() - began, sample(pids))); time.sleep(.5)
        if len(samples) > 6 and samples[-1][0] > last and samples[-1][1]['z1'] - samples[-4][1]['z1'] < .8e9 * (samples[-1][0] - samples[-4][0]): break
    rss = {}
    for pid, n in pids.items():
        m = re.search(r'VmHWM:\s*(\d+)', read(f'/proc/{pid}/status'))
        if m: rss[kind(n)] = max(rss.get(kind(n), 0), int(m[1]) >> 10)
    while 'Fetching' not in read(out + '.log') and drill.poll() is None: time.sleep(.2)
    quiet.set(); drill.wait()
    try:
        report = json.load(open(out + '/report.json')); d = report['drains'][0]; size = d['state_bytes']
        end = next((s for t, s in samples if t >= at + d['seconds']), samples[-1][1])
        per = {k: round((end[k] - samples[0][1].get(k, 0)) / size, 1) for k in sorted(end)}
        pauses = {}
        for pid, n in pids.items():
            ms = [float(m[2]) for m in re.finditer(r'\[(\d+)ms\].*(?:Pause|Stall).* ([\d.]+)ms', read(f'{out}-gc/{pid}.log')) if at <= int(m[1]) / 1000 - began <= at + d['seconds']]
            old = pauses.get(kind(n), (0, 0, 0)); pauses[kind(n)] = max(old[0], len(ms)), max(old[1], round(sum(ms))), max(old[2], round(max(ms, default=0)))
        stops = d['blackout_over_floor_ms']
        text = (f"{name} rc{drill.returncode} disk{rate} t{began - start:.0f}/{time.time() - start:.0f} {d['seconds']:.1f}s share{d['uplink_share']} stop50/99 " + ' '.join(f"{s['p50']:.0f}/{s['p99']:.0f}" for s in stops.values())
                + f" late{d['lateness_ms']['max']:.0f} other{d['other_moves_over_floor_ms']['p99']:.0f} wr{report['cost']['written_bytes_per_state_byte']} cpu{sum(per[k] for k in ('sink', 'w1', 'wR', 'z1', 'zR')):.1f} {per} pause{pauses} rss{rss}").replace("'", '').replace(': ', ':').replace(', ', ',')
    except Exception as e: text = f'{name} rc{drill.returncode} {e!r} ' + read(out + '.log')[-500:]
    open(ROOT + '/results', 'a').write(text + '\n'); shutil.rmtree(out, ignore_errors=True)

threads = []
for arg in sys.argv[2:]:
    name, rest = arg.split('='); checkout, _, flags = rest.partition(':'); quiet = threading.Event()
    threads.append(threading.Thread(target=run, args=(name, checkout, flags or 'old', sys.argv[1] + name[-1], quiet))); threads[-1].start()
    while not quiet.wait(1) and threads[-1].is_alive(): pass
for thread in threads: thread.join()
