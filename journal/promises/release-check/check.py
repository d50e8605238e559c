#!/usr/bin/python3
"""check.py FOLDER [--doctor] [--job ID]: checks a record against the promises. Exits 0 if all held, 1 if not, 2 if the record is unusable."""

import base64, bisect, collections, hashlib, os, pickle, sys
from types import SimpleNamespace as N

sys.dont_write_bytecode = True
from api import RULES, K, L, S, Z, digest, shard
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

M, J, D = Z.MoveReply, Z.JobInfo, Z.DrainInfo
HELD, OPENS, SEALS = (
    (J.WAITING, J.RUNNING, J.FAILED),
    (L.CREATE, L.ADMIT, L.RETURN, L.REASSIGN, L.TAKEOVER),
    (M.DONE, M.RETURNED),
)
INF = float('inf')
sha = lambda b: hashlib.sha256(b).digest()
short = lambda m: ' '.join(str(m).split())[:260]


def group(items, key):
    found = collections.defaultdict(list)
    for item in items:
        found[key(item)].append(item)
    return found


def read(folder):
    w = N(**pickle.load(open(folder + '/record', 'rb')))
    e = w.evidence
    raw, w.ops = w.ops, []
    for site, replica, a, b, t0, t1, request, reply, call, tag in raw:
        q = S.Request.FromString(request)
        name = q.WhichOneof('call')
        r = reply and S.Reply.FromString(reply)
        w.ops.append(
            N(
                site=site,
                replica=replica,
                a=a,
                b=b or INF,
                t0=t0,
                t1=t1,
                name=name,
                q=getattr(q, name),
                call=call,
                tag=tag,
                r=getattr(r, name) if r and r.HasField(name) else None,
                refusal=r.refusal if r and r.HasField('refusal') else None,
            )
        )
    w.restored = {x['site']: x['struck'] for x in w.events if x['kind'] == 'lose_zone'}
    w.struck = {x['site'] for x in w.events}
    w.sent = group(w.ops, lambda o: o.name)
    w.got = group((o for o in w.ops if o.r is not None), lambda o: o.name)
    if not e:
        return w
    w.leaves, w.certificates, w.rosters, records = {}, [], {}, []
    for z, pages in e['trees'].items():
        leaves = w.leaves[z] = {}
        for page in map(Z.RecordsReply.FromString, pages):
            for leaf in page.roster_leaves:
                leaves[leaf.index] = sha(b'\0' + (leaf.roster or leaf.standby_note).encode())
            for note in page.rosters:
                w.rosters[z, int(note.split('\n')[2].split()[1])] = note
            for bundle in page.bundles:
                w.certificates.append(bundle.certificate)
                for index, data in zip(bundle.indexes, bundle.records):
                    r = L.CustodyRecord.FromString(data)
                    leaves[index] = sha(b'\0' + data)
                    records.append(
                        N(
                            **{f.name: getattr(r, f.name) for f in r.DESCRIPTOR.fields},
                            hash=leaves[index],
                            index=index,
                            tree=z,
                        )
                    )
    w.signed, records = records, []
    for page in map(Z.RecordsReply.FromString, e['taken']):
        for bundle in page.bundles:
            for index, data in zip(bundle.indexes, bundle.records):
                r = L.CustodyRecord.FromString(data)
                records.append(
                    N(
                        **{f.name: getattr(r, f.name) for f in r.DESCRIPTOR.fields},
                        hash=sha(b'\0' + data),
                        index=index,
                        tree=bundle.certificate.zone,
                    )
                )
    records = list({r.hash: r for r in records}.values())
    w.doubts = [p for page in e['doubts'] for p in K.ListInDoubtReply.FromString(page).steps]
    w.records = records
    w.chains = dict(group(sorted(records, key=lambda r: r.position), lambda r: r.job))
    w.opened = {(r.job, r.epoch): r for r in records if r.type in OPENS}
    w.seals = {(r.job, r.epoch): r for r in records if r.type == L.SEAL}
    for key in 'ledger', 'tail':
        setattr(
            w,
            key,
            {
                s: [p for page in pages for p in K.ListPaymentsReply.FromString(page).payments]
                for s, pages in e[key].items()
            },
        )
    w.paid = group((p for ps in w.ledger.values() for p in ps), lambda p: p.job)
    w.heads = {j.job: j for pages in e['heads'].values() for page in pages for j in K.HeadsReply.FromString(page).jobs}
    w.held = {z: [j for page in pages for j in Z.ListJobsReply.FromString(page).jobs] for z, pages in e['held'].items()}
    w.drains = {key: [Z.GetDrainReply.FromString(p) for p in pages] for key, pages in e['drains'].items()}
    w.creates = {(o.q.job, o.q.request_id): o.q for o in w.sent['create_job']}
    w.requests = group(w.sent['move'], lambda o: (o.site, o.q.job, o.q.epoch, o.q.to, o.q.request_id, o.q.reason))
    w.policies = {(z, 0): Z.Policy() for z in w.zones}
    for o in w.got['get_policy'] + w.got['set_policy']:
        p = o.r if o.name == 'get_policy' else o.r.policy
        w.policies.setdefault((o.site, p.version), p)
    return w


CHECKS = {}


def check(doctor, unless=()):
    """A check yields once for each thing that it looks at: something false if that is right, and otherwise what is wrong.

    `doctor` spoils a record so that the check must fail. `unless` lists the disasters after which the manual does not promise it."""

    def add(f):
        CHECKS[f.__name__] = f, doctor
        f.unless = set(unless)
        return f

    return add


def show(o):
    return f'{o.replica} {o.t0:.3f}..{o.t1 or INF:.3f} {o.name} {{{short(o.q)}}} -> {{{short(o.refusal or o.r)}}}'


def after(w, r, n=1):
    chain = w.chains[r.job]
    return chain[r.position + n] if r.position + n < len(chain) else None


def seal_of(w, key):
    s = w.seals.get(key[1:3])
    return s if s and (s.zone, s.job, s.epoch, s.peer, s.request_id, s.reason) == key else None


def labels(r):
    return dict(x.split('=') for x in r.labels.split(','))


def state(w, job):
    c = w.chains[job][0]
    q = w.creates.get((job, c.request_id))
    return q.state.decode().split(',') if q else None


def consumed(p):
    return [e for e in p.effects if e.payer != 'a']


def first(items, test=lambda x: True):
    return next(x for x in items if test(x))


def put(x, **fields):
    for name, value in fields.items():
        setattr(x, name, value)


def outcome(w, which):
    return first(w.got['move'], lambda o: o.r.outcome == which)


def last(items, test=lambda x: True):
    return first(reversed(items), test)


class Floor:
    """The greatest value that an answer had shown before a given place in the order of events."""

    def __init__(f, facts):
        f.at, f.best = [], []
        for b, value, why in sorted(facts, key=lambda x: x[0]):
            if not f.best or value > f.best[-1][0]:
                f.at.append(b)
                f.best.append((value, why))

    def before(f, a):
        i = bisect.bisect_left(f.at, a)
        return f.best[i - 1] if i else (None, None)


def floors(facts):
    return collections.defaultdict(
        lambda: Floor([]), {k: Floor([x[1:] for x in v]) for k, v in group(facts, lambda x: x[0]).items()}
    )


@check(lambda w: put(last(w.records, lambda r: r.type == L.ADMIT), previous=b'x'))
def one_chain(w):
    for chain in w.chains.values():
        for i, r in enumerate(chain):
            p = chain[i - 1]
            if i == 0:
                fits = (r.type, r.epoch, r.previous) == (L.CREATE, 1, b'')
            elif r.type == L.TAKEOVER:
                fits = (
                    r.peer == p.zone
                    and r.epoch == ((p.epoch >> 32) + 1) << 32
                    and r.absence
                    and (p.type == L.SEAL or p.type in OPENS and r.zone != p.zone)
                )
            elif p.type in OPENS:
                fits = (
                    r.zone == p.zone
                    and (r.type, r.epoch - p.epoch) in ((L.SEAL, 0), (L.REASSIGN, 1), (L.RETIRE, 0))
                    and (
                        r.type != L.SEAL
                        or (r.labels, r.kind) == (chain[0].labels, chain[0].kind)
                        and r.peer not in ('', r.zone)
                        and r.requested_by
                        and len(r.state_hash) == 32
                    )
                )
            else:
                fits = (r.zone, r.peer) == (p.peer, p.zone) and (p.type, r.type, r.epoch - p.epoch) in (
                    (L.SEAL, L.ADMIT, 1),
                    (L.SEAL, L.ABORT, 0),
                    (L.ABORT, L.RETURN, 1),
                )
            yield (
                not (fits and r.position == i and r.zone == r.tree and (i == 0 or r.previous == p.hash))
                and f'{r} does not follow {p}'
            )


@check(lambda w: put(w.certificates[-1], root=b'x' * 32))
def trees_are_certified_and_only_grow(w):
    memo = {}

    def root(z, lo, hi):
        if hi - lo == 1:
            return w.leaves[z].get(lo, b'missing')
        if (z, lo, hi) not in memo:
            k = 1 << (hi - lo - 1).bit_length() - 1
            memo[z, lo, hi] = sha(b'\1' + root(z, lo, lo + k) + root(z, lo + k, hi))
        return memo[z, lo, hi]

    def good(key, signature, text):
        try:
            Ed25519PublicKey.from_public_bytes(base64.b64decode(key.split('+', 2)[2])[1:]).verify(
                signature, text.encode()
            )
            return True
        except Exception:
            return False

    for (z, _), note in w.rosters.items():
        text, line = note.split('\n\n')
        key = first(w.federation['zones'], lambda s: s['name'] == z)['rootKey']
        yield not good(key, base64.b64decode(line.split()[2])[4:], text + '\n') and f'roster of {z}'
    for c in w.certificates + [o.r.certificate for o in w.got['get_consistency'] if o.site not in w.restored]:
        keys = [l[4:] for l in w.rosters[c.zone, c.roster_version].split('\n') if l.startswith('key ')]
        signers = {
            s.key_index
            for s in c.signatures
            if good(
                keys[s.key_index], s.signature, f'custody/{c.zone}\n{c.size}\n{base64.b64encode(c.root).decode()}\n'
            )
        }
        yield (
            len(signers) * 2 <= len(keys) or root(c.zone, 0, c.size) != c.root
        ) and f'certificate of {c.zone} at {c.size}'


@check(lambda w: w.held['z02'].append(w.held['z01'][0]))
def one_holder_and_the_sink_agrees(w):
    holders = group((j for js in w.held.values() for j in js), lambda j: j.job)
    for job in set(w.chains) | set(holders) | {j for j, h in w.heads.items() if h.HasField('head')}:
        r = w.chains[job][-1] if job in w.chains else None
        h = w.heads.get(job)
        yield (
            not r
            or not h
            or h.head.hash != r.hash
            or [(j.zone, j.epoch) for j in holders[job]] != ([] if r.type == L.RETIRE else [(r.zone, r.epoch)])
        ) and f'{job}: ends {r}; head {short(h)}; held {short(holders[job])}'


@check(lambda w: (lambda ps: ps.insert(1, ps[0]))(w.paid['j0']))
def each_step_once_from_the_right_state(w):
    """A step in doubt names no version, so both are tried until a payment tells."""
    for job, payments in w.paid.items():
        _, end, h, _ = state(w, job)
        before, states = 0, {('v1', h)}
        for step, p in enumerate(payments, 1):
            live = p.HasField('input')
            seen = f' {p.input.time_ms}' + ' '.join(e.payer for e in consumed(p)) if live else ''
            states = {
                (new, digest('u' * (old != new) + h, step, seen))
                for old, h in states
                for new in ('v1', 'v2')
                if new >= old
            }
            wrong = p.step != step or p.previous_sequence != before or step > int(end) or p.in_doubt and p.effects
            if not p.in_doubt:
                paid = {(e.payee, e.reference) for e in p.effects}
                states &= paid
                wrong = (
                    wrong
                    or len(paid) != 1
                    or not states
                    or p.finishes != (step == int(end))
                    or not consumed(p)
                    and [e.amount for e in p.effects] != [step] * (1 if live or step % 7 else 3)
                )
            yield wrong and short(p)
            before = p.sequence
            if wrong:
                break


@check(lambda w: put(w.paid['j0'][-1], epoch=1))
def only_the_open_epoch_pays(w):
    for job, payments in w.paid.items():
        epoch, worker = 0, ''
        for p in payments:
            if p.in_doubt:
                continue
            r = w.opened.get((job, p.epoch))
            yield (not r or r.zone != p.zone or p.epoch < epoch or p.epoch == epoch and p.worker != worker) and short(p)
            epoch, worker = p.epoch, p.worker


@check(lambda w: put(first(w.seals.values()), step=10**8))
def seals_hold_only_paid_steps(w):
    for job, chain in w.chains.items():
        epochs, before = [p.epoch for p in w.paid.get(job, [])], 0
        for r in chain:
            if r.type == L.SEAL:
                yield not before <= r.step <= bisect.bisect_right(epochs, r.epoch) and str(r)
                before = r.step


@check(lambda w: put(w.paid['j0'][5], time_ms=w.paid['j0'][5].time_ms - 10**7))
def never_early_and_on_schedule(w):
    slack = 1000 if w.skew else 0
    for job, payments in w.paid.items():
        delay = int(state(w, job)[0])
        for a, b in zip(payments, payments[1:]):
            if a.in_doubt or b.in_doubt:
                continue
            if b.HasField('input'):
                waited = b.input.time_ms - a.input.time_ms
                yield (
                    waited < 0 or b.time_ms + 1000 < b.input.time_ms or not consumed(b) and waited != delay
                ) and short(a) + ' THEN ' + short(b)
            else:
                yield (
                    b.time_ms + slack < a.next_due_ms or not b.finishes and b.next_due_ms != a.next_due_ms + delay
                ) and short(a) + ' THEN ' + short(b)


@check(lambda w: put(w.tail[w.sinks[0]][9], zone='x'))
def the_ledger_has_no_gap_and_never_changes(w):
    for s, ledger in w.ledger.items():
        for i, p in enumerate(ledger):
            yield (
                p.sequence != i + 1 or shard(p.job, w.sinks) != s or i < len(w.tail[s]) and w.tail[s][i] != p
            ) and short(p)
        yield len(w.tail[s]) > len(ledger) and f'{s} has shrunk'


def judged(w):
    return [o for o in w.got['get_heads'] if isinstance(o.tag, tuple)]


def unfence(w):
    o = first(judged(w), lambda o: o.tag[0] == 'DONE')
    put(o.r.jobs[0].head, type=L.ADMIT, epoch=o.tag[2])


@check(unfence)
def fenced_before_the_word(w):
    """No clock: the head that is read straight after "done", "returned" or "retired" has ended that epoch."""
    for o in judged(w):
        h = o.r.jobs[0].head
        yield (h.type != L.RETIRE and h.epoch - (h.type in OPENS) < o.tag[2]) and f'after {o.tag}: {show(o)}'


def final_payment(w):
    if not hasattr(w, 'final'):
        w.final = {(p.job, p.epoch): p for ps in w.ledger.values() for p in ps if not p.in_doubt}
    return w.final


@check(lambda w: put(first(judged(w), lambda o: o.tag[1:3] in final_payment(w)).r.jobs[0], last_step=0))
def an_ended_epoch_pays_nothing(w):
    """No clock: the final ledger has no payment of that epoch beyond the last one that that read showed."""
    for o in judged(w):
        if p := final_payment(w).get(o.tag[1:3]):
            yield p.step > o.r.jobs[0].last_step and f'{short(p)} came after {o.tag}: {show(o)}'


@check(lambda w: put(outcome(w, M.DONE).r, outcome=M.GAVE_UP))
def outcomes_are_true(w):
    for key, ops in w.requests.items():
        seal = seal_of(w, key)
        verdict = seal and after(w, seal)
        for o in ops:
            if o.r is None:
                continue
            if o.r.outcome == M.DONE:
                right = verdict and verdict.type == L.ADMIT and (o.r.zone, o.r.epoch) == (key[3], key[2] + 1)
            elif o.r.outcome == M.RETURNED:
                right = (
                    verdict
                    and verdict.type == L.ABORT
                    and after(w, seal, 2)
                    and (o.r.zone, o.r.epoch) == (key[0], key[2] + 1)
                )
            elif o.r.outcome == M.TAKEN_OVER:
                right = any(r.type == L.TAKEOVER and r.epoch > key[2] for r in w.chains[key[1]])
            elif o.t1 > w.restored.get(o.site, INF):
                continue
            else:
                right = not seal and o.r.outcome not in (0, M.DISPUTED, M.STRANDED)
            yield not right and f'{show(o)}; seal {seal}'
        if all(o.refusal for o in ops):
            yield seal and f'refused, yet sealed: {show(ops[0])}'


@check(
    lambda w: put(
        first(w.requests.values(), lambda ops: len(ops) > 1 and all(o.r for o in ops))[-1].r, outcome=M.STRANDED
    )
)
def repeats_hear_the_first_outcome(w):
    for ops in w.requests.values():
        heard = [o for o in ops if o.r and o.t1 < w.restored.get(o.site, INF)]
        for o in heard[1:]:
            yield o.r.outcome != heard[0].r.outcome and f'{show(heard[0])} THEN {show(o)}'


@check(lambda w: put(first(w.seals.values()), request_id='nobody'))
def every_seal_was_asked_for(w):
    plans = {(o.site, o.q.plan.id): o.q.plan for o in w.sent['start_drain']}
    plans |= {(o.site, o.q.id): Z.DrainPlan(to=[o.q.drain.zone]) for o in w.sent['undo_drain']}
    for s in w.seals.values():
        if plan := plans.get((s.zone, s.request_id)):
            right = dict(plan.labels).items() <= labels(s).items() and (not plan.to or s.peer in plan.to)
        elif s.request_id.startswith('policy-'):
            p = w.policies.get((s.zone, int(s.request_id[7:])))
            right = not p or not RULES[p.stay](labels(s), s.zone, s.zone)
        else:
            right = (s.zone, s.job, s.epoch, s.peer, s.request_id, s.reason) in w.requests
        yield not right and str(s)


def rank(info):
    return info.epoch, 1 if info.status == J.SEALED or 'retiring' in info.problem else 0 if info.status in HELD else 2


def is_behind(w, zone, t):
    """Whether the zone was cut off for a takeover or restored, and may not have caught up. It then tells of records that the sink never takes."""
    return any(x['site'] == zone and x['start'] - 2 < t < x['end'] + 30 for x in w.events)


def sound(w, ops):
    return [o for o in ops if not is_behind(w, o.site, o.t1 or o.t0)]


def views(w):
    for o in sound(w, w.got['get_job']):
        yield o, o.r
    for o in sound(w, w.got['retire_job']):
        yield o, o.r.job
    for o in sound(w, w.got['list_jobs']):
        yield from ((o, j) for j in o.r.jobs)


def known(w):
    if not hasattr(w, 'known'):
        facts = [((o.site, j.job), o.b, rank(j), o) for o, j in views(w)] + [
            ((o.site, o.q.job), o.b, (1, 0), o) for o in w.got['create_job'] if o.r.created
        ]
        for o in w.got['move']:
            if o.r.outcome in SEALS:
                facts += [((o.site, o.q.job), o.b, (o.q.epoch, 2), o), ((o.r.zone, o.q.job), o.b, (o.r.epoch, 0), o)]
        for o in w.got['watch_drain']:
            for d in o.r.done:
                facts += [((o.site, d.job), o.b, (d.epoch - 1, 2), o), ((d.to, d.job), o.b, (d.epoch, 0), o)]
        w.known = floors(
            x for x in facts if x[3].t0 > w.restored.get(x[0][0], -1)
        )  # A restored zone forgets the jobs that have left it.
    return w.known


@check(lambda w: put(last(w.got['get_job'], lambda o: o.r.epoch > 9 and o.r.status in HELD).r, epoch=1))
def job_reads_are_true_and_current(w):
    for o, j in views(w):
        r, s, (least, why) = (
            w.opened.get((j.job, j.epoch)),
            w.seals.get((j.job, j.epoch)),
            known(w)[o.site, j.job].before(o.a),
        )
        if j.epoch == 0:
            true = j.status == J.DEPARTED
        elif j.status == J.DEPARTED and 'taken over' in j.problem:
            true = w.chains[j.job][-1].epoch >> 32 > j.epoch >> 32
        elif j.status in HELD:
            true = r and r.zone == o.site
        elif j.status == J.RETIRED:
            end = w.chains[j.job][-1]
            true = (end.type, end.zone, end.epoch) == (L.RETIRE, o.site, j.epoch)
        elif j.status in (J.SEALED, J.DEPARTED):
            true = (
                s
                and (s.zone, s.peer) == (o.site, j.destination)
                and (j.status == J.SEALED or after(w, s) and after(w, s).type == L.ADMIT)
            )
        else:
            true = False
        yield (
            not true
            and f'untrue: {short(j)} in {show(o)}'
            or least
            and rank(j) < (least[0], min(least[1], 1))
            and f'stale: {short(j)} in {show(o)} AFTER {show(why)}'
        )


@check(
    lambda w: put(
        last(
            w.got['get_job'],
            lambda o: (
                o.r.status == J.DEPARTED and known(w)[o.site, o.r.job].before(o.a)[0] == (o.r.epoch, 2) and o.r.epoch
            ),
        ).r,
        status=J.SEALED,
    )
)
def departed_and_retired_are_never_taken_back(w):
    for o, j in views(w):
        least, why = known(w)[o.site, j.job].before(o.a)
        if least == (j.epoch, 2):
            yield rank(j) < least and f'{show(o)} AFTER {show(why)}'


@check(lambda w: put(last(w.got['get_heads'], lambda o: o.q.jobs[0] == 'j0').r.jobs[0], last_step=1))
def sink_reads_are_true_and_current(w):
    reads = [(o, j) for o in w.got['get_heads'] for j in o.r.jobs if j.HasField('head')]
    positions, steps = (
        floors((j.job, o.b, j.head.position, o) for o, j in reads),
        floors((j.job, o.b, j.last_step, o) for o, j in reads),
    )
    for o, j in reads:
        chain, paid = w.chains[j.job], w.paid.get(j.job, [])
        if j.head.type == L.ABORT and [r.type for r in chain[j.head.position :][:1]] == [L.TAKEOVER]:
            continue  # T11: a Takeover may replace an Abort.
        yield (
            j.head.position < (positions[j.job].before(o.a)[0] or 0)
            or j.last_step < (steps[j.job].before(o.a)[0] or 0)
            or j.head.position >= len(chain)
            or chain[j.head.position].hash != j.head.hash
            or j.last_step > len(paid)
            or j.last_step
            and paid[j.last_step - 1].sequence != j.last_sequence
        ) and show(o)


def held_throughout(w, zone, job, epoch, a, b):
    """Whether answers show that the zone held this epoch from before `a` until after `b`."""
    if not hasattr(w, 'seen'):
        w.seen = group(((o, j) for o, j in views(w) if rank(j)[1] == 0), lambda x: (x[0].site, x[1].job, x[1].epoch))
    return (known(w)[zone, job].before(a)[0] or (0, 0)) >= (epoch, 0) and any(
        o.a > b for o, _ in w.seen.get((zone, job, epoch), [])
    )


def firsts(w):
    return [
        (key, min(o.a for o in ops), min((o for o in ops if o.r), key=lambda o: o.b))
        for key, ops in w.requests.items()
        if any(o.r for o in ops)
    ]


def versions(w):
    return floors(
        (o.site, o.b, (o.r if o.name == 'get_policy' else o.r.policy).version, o)
        for o in w.got['get_policy'] + w.got['set_policy']
    )


def closures(w, z):
    return [
        o
        for o in w.sent['close'] + w.sent['start_drain']
        if o.site == z and not o.refusal and (o.name == 'close' or not o.q.plan.labels)
    ]


@check(lambda w: w.faults.append(dict(kind='zones_sink', what='<>', sites=w.sinks, on=0, off=INF)))
def nothing_is_done_while_no_zone_reaches_the_sink(w):
    """Workers still reach it, so this holds open the gap that a read straight after "done" could miss."""
    for f in w.faults:
        if f['kind'] == 'zones_sink' and 'off' in f and ' < ' not in f['what']:
            for key, ops in w.requests.items():
                if (
                    f['on'] < min(o.t0 for o in ops) < f['off']
                    and shard(key[1], w.sinks) in f['sites']
                    and seal_of(w, key)
                ):
                    yield next((show(o) for o in ops if o.r and o.t1 < f['off']), None)


@check(lambda w: put(outcome(w, M.DONE).r, outcome=M.ALREADY_THERE))
def refusals_have_their_cause(w):
    floor, aborts, sets = (
        versions(w),
        group(w.sent['abort'], lambda o: (o.site, o.q.job)),
        group(w.sent['set_policy'], lambda o: o.site),
    )
    for (zone, job, epoch, to, _, _), a, o in firsts(w):
        copies = w.requests[zone, job, epoch, to, o.q.request_id, o.q.reason]
        k, began = o.r.outcome, min(x.t0 for x in copies)
        l = labels(w.chains[job][0])

        def rules(z):
            return [
                w.policies.get((z, v))
                for v in range(
                    floor[z].before(a)[0] or 0, 2 + max((s.q.if_version for s in sets[z] if s.a < o.b), default=0)
                )
            ]

        if k == M.ALREADY_THERE:
            right = to == zone
        elif k == M.EPOCH_NOT_HELD:
            right = not held_throughout(w, zone, job, epoch, a, o.b)
        elif k == M.RETIRED:
            right = w.chains[job][-1].type == L.RETIRE
        elif k == M.GAVE_UP:
            right = (
                any(x.a < o.b and x.b > a for x in aborts[zone, job])
                if 'aborted' in o.r.detail
                else (o.t1 - began) * 1000 + 5 >= min(x.q.patience_ms or 120000 for x in copies)
            )
        elif k == M.FORBIDDEN:
            right = any(not p or not RULES[p.leave](l, zone, to) for p in rules(zone)) or any(
                not p or not RULES[p.enter](l, zone, to) or not RULES[p.stay](l, to, to) for p in rules(to)
            )
        elif k == M.DESTINATION_CLOSED:
            reopened = max((x.a for x in w.got['reopen'] if x.site == to and x.b < a), default=0)
            right = (
                any(x.a < o.b and x.b > reopened for x in closures(w, to))
                or 'restored' in o.r.detail
                and is_behind(w, to, o.t1)
            )
        else:
            continue
        yield not right and show(o)


@check(
    lambda w: (
        put(first(w.got['abort'], lambda o: not o.r.called_off).r, called_off=True)
        or w.got['move'].clear()
        or w.sent['start_drain'].clear()
        or w.sent['set_policy'].clear()
        or w.sent['move'].clear()
    )
)
def called_off_moves_give_up(w):
    moves = group(w.sent['move'], lambda o: (o.site, o.q.job))
    drained = {o.site for o in w.sent['start_drain'] + w.sent['set_policy']}
    for o in w.got['abort']:
        if o.r.called_off:
            yield (
                o.site not in drained
                and not any(m.a < o.b and (not m.r or m.r.outcome not in SEALS) for m in moves[o.site, o.q.job])
                and show(o)
            )


@check(lambda w: put(first(w.got['create_job'], lambda o: not o.r.created).r, created=True))
def an_id_is_created_once(w):
    ended = floors((j.job, o.b, 1, o) for o, j in views(w) if j.status == J.RETIRED)
    for o in w.got['create_job']:
        chain = w.chains.get(o.q.job)
        q = chain and w.creates.get((o.q.job, chain[0].request_id))
        here = chain and chain[0].zone == o.site
        yield (
            not q
            or o.r.zone != chain[0].zone
            or o.r.created != (here and q.request_id == o.q.request_id)
            or o.r.same != (here and (q.state, dict(q.labels)) == (o.q.state, dict(o.q.labels)))
            or o.r.ended
            and chain[-1].type != L.RETIRE
            or not o.r.ended
            and ended[o.q.job].before(o.a)[0]
        ) and f'{show(o)}; chain begins {chain and chain[0]}'
    for (site, job, request), ops in group(w.sent['create_job'], lambda o: (o.site, o.q.job, o.q.request_id)).items():
        c = w.chains.get(job, [None])[0]
        if c and (c.zone, c.request_id) == (site, request):
            made = min((o.b for o in ops if o.r), default=INF)
            yield (
                all(o.refusal for o in ops)
                and 'refused, yet created: ' + show(ops[0])
                or next(
                    (
                        'created, then refused: ' + show(o)
                        for o in sound(w, ops)
                        if o.refusal and o.a > made and o.refusal.code != 8
                    ),
                    None,
                )
            )


def refuse_a_create(w):
    o = first(w.got['create_job'], lambda o: o.r.created)
    put(o, refusal=S.Refusal(code=9), r=None)
    w.sent['create_job'][:] = [o]


@check(refuse_a_create)
def a_refused_create_makes_no_job(w):
    """Even if an earlier copy, whose stream broke, was never answered."""
    for (site, job, request), ops in group(w.sent['create_job'], lambda o: (o.site, o.q.job, o.q.request_id)).items():
        c = w.chains.get(job, [None])[0]
        o = max(ops, key=lambda o: o.a)
        if o.refusal and o.refusal.code != 8 and len({x.call for x in ops}) == 1:
            yield c and (c.zone, c.request_id) == (site, request) and show(o)


@check(
    lambda w: (
        put(
            first(w.got['retire_job'], lambda o: not o.r.retired and o.r.job.status != J.RETIRED).r,
            retired=True,
            already=True,
        )
        or w.chains.clear()
    )
)
def retired_means_retired(w):
    said = floors(((o.site, o.q.job), o.b, 1, o) for o in w.got['retire_job'] if o.r.retired)
    asked = {(o.site, o.q.job, o.q.reason) for o in w.sent['retire_job']}
    for o in w.got['retire_job']:
        end = w.chains.get(o.q.job, [None])[-1]
        here = end and (end.type, end.zone) == (L.RETIRE, o.site)
        yield (
            o.r.retired
            and not here
            or o.r.already
            and not o.r.retired
            or said[o.site, o.q.job].before(o.a)[0]
            and not o.r.already
        ) and show(o)
    for job, chain in w.chains.items():
        finished = w.paid.get(job) and w.paid[job][-1].finishes
        end = chain[-1]
        if end.type == L.RETIRE:
            yield not finished and (end.zone, job, end.reason) not in asked and f'nobody retired {end}'
        elif finished:
            yield (
                calm(w, w.paid[job][-1].time_ms / 1000 - w.wall, w.evidence['time']) > 30
                and f'{job} finished and was never retired'
            )


@check(
    lambda w: put(
        first(w.got['retire_job'], lambda o: not o.r.retired and o.r.job.status not in HELD).r.job, status=J.RUNNING
    )
)
def a_held_job_is_retired(w):
    """`retired` is false only "if this zone does not hold the job", so that reply never shows it held."""
    for o in w.got['retire_job']:
        yield not o.r.retired and o.r.job.status in HELD and show(o)


def forbid(w):
    r = last(w.records, lambda r: r.type == L.ADMIT)
    w.policies[r.zone, r.policy_version] = Z.Policy(enter=f'labels.c != "{labels(w.chains[r.job][0])["c"]}"')


@check(forbid)
def nothing_against_policy(w):
    floor, asked, newest = versions(w), {key: min(o.a for o in ops) for key, ops in w.requests.items()}, {}
    made = {
        key: min(o.a for o in ops)
        for key, ops in group(w.sent['create_job'], lambda o: (o.q.job, o.q.request_id)).items()
    }
    for r in sorted(w.records, key=lambda r: r.index):
        if r.type not in (L.CREATE, L.SEAL, L.ADMIT):
            continue
        p, chain = w.policies.get((r.zone, r.policy_version)), w.chains[r.job]
        l = labels(chain[0])
        s = r if r.type == L.SEAL else chain[r.position - 1]
        a = (
            made.get((r.job, r.request_id))
            if r.type == L.CREATE
            else asked.get((s.zone, s.job, s.epoch, s.peer, s.request_id, s.reason))
        )
        allowed = not p or (
            RULES[p.leave](l, r.zone, r.peer)
            if r.type == L.SEAL
            else RULES[p.stay](l, r.zone, r.zone) and (r.type == L.CREATE or RULES[p.enter](l, r.peer, r.zone))
        )
        yield (
            not allowed or r.policy_version < max(newest.get(r.zone, 0), a and floor[r.zone].before(a)[0] or 0)
        ) and f'{r} under {short(p)}'
        newest[r.zone] = r.policy_version


@check(lambda w: put(w.got['get_policy'][-1].r, enter='doctored'))
def one_policy_for_each_version(w):
    floor = versions(w)
    rules = lambda p: (p.enter, p.leave, p.stay)
    asked = {
        (o.site, o.q.if_version + 1 if o.q.HasField('if_version') else None, rules(o.q.policy))
        for o in w.sent['set_policy']
        if not o.refusal
    }
    for o in w.got['get_policy'] + w.got['set_policy']:
        p = o.r if o.name == 'get_policy' else o.r.policy
        yield (
            p != w.policies[o.site, p.version]
            or p.version < (floor[o.site].before(o.a)[0] or 0)
            or o.name == 'set_policy'
            and rules(p) != rules(o.q.policy)
            or p.version
            and not {(o.site, p.version, rules(p)), (o.site, None, rules(p))} & asked
        ) and show(o)


def close_for_ever(w):
    w.got['close'].append(N(site='z01', b=0, a=0, t0=0, t1=0, replica='', name='close', q='', r='', refusal=None))
    w.sent['reopen'].clear()


@check(close_for_ever)
def a_closed_zone_takes_nothing(w):
    arrivals = [(key[3], a, o) for key, a, o in firsts(w) if o.r.outcome == M.DONE] + [
        (key[0], min(o.a for o in ops), min((o for o in ops if o.r), key=lambda o: o.b))
        for key, ops in group(w.sent['create_job'], lambda o: (o.site, o.q.request_id)).items()
        if any(o.r and o.r.created for o in ops)
    ]
    for c in w.got['close'] + [o for o in w.got['start_drain'] if not o.q.plan.labels and o.r.state == D.RUNNING]:
        end = min(
            (
                o.a
                for o in w.sent['reopen']
                if o.site == c.site and not o.refusal and (o.b > c.a if o.r is not None else o.t0 > c.t0 - 20)
            ),
            default=INF,
        )
        yield next(
            (f'{show(o)} AFTER {show(c)}' for zone, a, o in arrivals if zone == c.site and c.b < a and o.b < end), None
        )


def unmove(w):
    page = first((p for ps in w.drains.values() for p in ps), lambda p: p.moved_jobs)
    del page.moved_jobs[0]


@check(unmove)
def drains_count_exactly(w):
    moved = group(
        (s for s in w.seals.values() if after(w, s) and after(w, s).type == L.ADMIT), lambda s: (s.zone, s.request_id)
    )
    watched = group(w.got['watch_drain'], lambda o: (o.site, o.q.id))
    for key, pages in w.drains.items():
        truth = collections.Counter((s.job, s.peer, s.epoch + 1) for s in moved[key])
        info = pages[-1].drain
        left = {j.job for p in pages for j in p.left_jobs}
        listed = collections.Counter((j.job, j.to, j.epoch) for p in pages for j in p.moved_jobs)
        fed = collections.Counter((j.job, j.to, j.epoch) for o in watched[key] for j in o.r.done)
        yield (
            listed != truth or info.moved != len(moved[key]) or info.left != len(left)
        ) and f'{key}: {short(info)}; {len(moved[key])} admitted, {len(listed)} listed, {len(left)} named'
        yield fed - truth and f'{key}: WatchDrain gave twice or wrongly {list(fed - truth)[:3]}'
    for o in w.sent['start_drain']:
        if o.refusal and any(x.q.plan.id == o.q.plan.id and x.b < o.a for x in w.got['start_drain']):
            yield o.refusal.code != 8 and 'the same plan was refused: ' + show(o)


def drain_ends(w):
    return [
        ops[-1]
        for ops in group(w.got['watch_drain'], lambda o: (o.site, o.q.id)).values()
        if ops[-1].r.drain.state == D.FINISHED and ops[-1].site not in w.restored
    ]


@check(lambda w: put(first(drain_ends(w), lambda o: not o.r.drain.left).r.drain, moved=10**6))
def a_finished_drain_has_its_final_count(w):
    """The watcher has had every move by the time it is shown the end, unless that job was named."""
    fed = group(w.got['watch_drain'], lambda o: (o.site, o.q.id))
    for o in drain_ends(w):
        key = o.site, o.q.id
        n = sum(len(x.r.done) for x in fed[key])
        final = w.drains[key][-1].drain
        yield (
            n != o.r.drain.moved or final.moved > o.r.drain.moved + o.r.drain.left
        ) and f'{key}: fed {n}, and shown {short(o.r.drain)}; in the end moved {final.moved}'


def unleave(w):
    o = first(drain_ends(w), lambda o: o.r.drain.moved and o.q.id[0] == 'd')
    s = first(w.seals.values(), lambda s: (s.zone, s.request_id) == (o.site, o.q.id))
    w.got['get_job'] += [
        N(
            site=o.site,
            a=a,
            b=a,
            t0=0,
            t1=0,
            replica='',
            name='',
            q='',
            refusal=None,
            r=J(job=s.job, epoch=s.epoch, status=J.RUNNING),
        )
        for a in (0, 10**12)
    ]


@check(unleave)
def a_finished_drain_left_nothing_unnamed(w):
    for o in drain_ends(w):
        if o.r.drain.plan.HasField('undoes'):
            continue
        a = min(x.a for x in w.sent['start_drain'] if x.q.plan.id == o.q.id)
        named = {j.job for p in w.drains[o.site, o.q.id] for j in p.left_jobs} | {
            j.job for x in w.got['get_drain'] if x.q.id == o.q.id for j in x.r.left_jobs
        }
        for job, chain in w.chains.items():
            epoch, phase = known(w)[o.site, job].before(a)[0] or (0, 2)
            if phase or job in named or not dict(o.r.drain.plan.labels).items() <= labels(chain[0]).items():
                continue
            stay = [epoch]  # The epochs until it is admitted elsewhere.
            while (r := w.opened.get((job, stay[-1] + 1))) and r.type != L.ADMIT:
                stay.append(r.epoch)
            held_throughout(w, '', '', 0, 0, 0)
            yield next(
                (
                    f'{job} is still here at epoch {e}: {show(x)} AFTER {show(o)}'
                    for e in stay
                    for x, _ in w.seen.get((o.site, job, e), [])
                    if x.a > o.b
                ),
                None,
            )


@check(lambda w: (lambda js: js.append(js[0]))(first(w.got['list_jobs'], lambda o: o.r.jobs).r.jobs))
def listings_are_whole_and_in_order(w):
    by = group(w.chains.values(), lambda c: labels(c[0])['g'])
    for o in w.got['list_jobs']:
        ids = [j.job for j in o.r.jobs]
        yield (
            ids != sorted(set(ids))
            or ids
            and ids[0] <= o.q.after
            or any(not dict(o.q.labels).items() <= dict(j.labels).items() for j in o.r.jobs)
        ) and show(o)
        for job in {c[0].job for c in by[o.q.labels['g']]} - set(ids) if 'g' in o.q.labels else []:
            epoch, phase = known(w)[o.site, job].before(o.a)[0] or (0, 2)
            if not phase and job > o.q.after and (not o.r.next or job <= o.r.next):
                yield held_throughout(w, o.site, job, epoch, o.a, o.b) and f'{job} is missing from {show(o)}'


def waited(w):
    """Each listing that lay well inside a move's wait, on the same replica, where the move then ran out of patience."""
    lists = group((o for o in w.got['list_transfers'] if not o.r.next), lambda o: o.replica)
    return [
        (m, o)
        for m in w.got['move']
        if m.r.outcome == M.GAVE_UP
        and 'was waiting' in m.r.detail
        and m.q.patience_ms != 1
        and len(w.requests[m.site, m.q.job, m.q.epoch, m.q.to, m.q.request_id, m.q.reason]) == 1
        for o in lists[m.replica]
        if m.t0 + 1 < o.t0 and o.t1 < min(m.t1, m.t0 + (m.q.patience_ms or 120000) / 1000) - 0.5
    ]


@check(lambda w: w.got['list_transfers'][0].r.transfers.add(job='j0', epoch=10**9))
def transfers_lists_what_waits(w):
    for m, o in waited(w):
        yield (
            not any((t.job, t.epoch, t.unsealed) == (m.q.job, m.q.epoch, True) and t.waiting_for for t in o.r.transfers)
            and f'{show(m)} is not in {show(o)}'
        )
    for o in sound(w, w.got['list_transfers']):
        for t in o.r.transfers:
            s = w.seals.get((t.job, t.epoch))
            if not t.unsealed:
                yield not (s and (s.zone, s.peer) == (o.site, t.to) and t.waiting_for) and f'{short(t)} at {o.site}'


def evictions(w):
    return [
        s for s in w.seals.values() if s.request_id.startswith('policy-') and (s.zone, s.policy_version) in w.policies
    ]


def lift(w):
    s = evictions(w)[0]
    w.policies[s.zone, s.policy_version] = Z.Policy()


@check(lift)
def only_the_rule_in_force_evicts(w):
    for s in evictions(w):
        yield RULES[w.policies[s.zone, s.policy_version].stay](labels(s), s.zone, s.zone) and str(s)


def calm(w, t0, t1, sites=None):
    """The longest stretch between those times with no fault at any of those sites."""
    best = 0
    for f in w.faults:
        if (f['end'] or INF) > t0 and f['start'] < t1 and (sites is None or sites & set(f['sites'])):
            best = max(best, f['start'] - t0)
            t0 = max(t0, f['end'] or INF)
    return max(best, t1 - t0)


def worst(w, name, seconds, what):
    if seconds > w.worst.get(name, (0,))[0]:
        w.worst[name] = seconds, what()
    return seconds > 30 and f'{seconds:.1f} s: {what()}'


@check(lambda w: put(w.sent['move'][0], t1=10**4))
def moves_end_within_30_s_of_the_heal(w):
    for ops in group(w.sent['move'], lambda o: o.call).values():
        o = ops[-1]
        t0, t1 = ops[0].t0, o.t1 or w.end
        if t1 - t0 > 1:
            yield worst(
                w,
                'request',
                calm(w, t0, t1, {o.site, o.q.to, shard(o.q.job, w.sinks), 'client'}),
                lambda: f'from {t0:.1f}: {show(o)}',
            )


def when(w, r):
    return r.time_ms / 1000 - w.wall - w.skew.get(r.zone + '.1', 0)


@check(lambda w: put(after(w, first(w.seals.values(), lambda s: after(w, s).type == L.ADMIT)), time_ms=10**14))
def seals_end_within_30_s_of_the_heal(w):
    for s in w.seals.values():
        end = after(w, s)
        end = after(w, s, 2) if end and end.type == L.ABORT else end
        t0, t1 = when(w, s), when(w, end) if end else w.end
        if t1 - t0 > 2:
            yield worst(
                w,
                'seal',
                calm(w, t0, t1, {s.zone, s.peer, shard(s.job, w.sinks)}),
                lambda: f'{s.job} epoch {s.epoch} {s.zone}>{s.peer} {t0:.1f}..{t1:.1f}',
            )


@check(lambda w: put(w.paid['j0'][-1], time_ms=10**14))
def jobs_pay_again(w):
    for job, chain in w.chains.items():
        payments = w.paid.get(job, [])
        due = when(w, chain[0])
        sink = shard(job, w.sinks)
        epoch = 1
        resumed = [r for r in chain if r.labels == 'paused=false']
        for p in payments + [None]:
            t = (
                p.time_ms / 1000 - w.wall
                if p
                else w.evidence['time']
                if chain[-1].type != L.RETIRE and not (payments and payments[-1].finishes)
                else due
            )
            due = max([due] + [when(w, r) for r in resumed if when(w, r) < t + 1])
            if t - due > 2:
                zones = {z for r in chain if epoch <= r.epoch <= (p or chain[-1]).epoch for z in (r.zone, r.peer) if z}
                yield worst(
                    w,
                    'payment',
                    calm(w, due, t, zones | {sink}),
                    lambda: f'{job} step {p and p.step} in {zones} {due:.1f}..{t:.1f}',
                )
            if p:
                due, epoch = max(t, p.next_due_ms / 1000 - w.wall), p.epoch
    for o, j in views(w):
        if j.status == J.FAILED:
            yield f'failed: {short(j)} at {o.t0:.1f}'


SURVIVED = 'rollback kill_leader kill_minority term_leader pause_leader pause_minority wipe isolate_leader leader_from_followers leader_from_one leader_leader leader_outside leader_zone zone_sink no_udp kill_worker term_worker pause_worker worker_sink'.split()


def stall(w):
    w.faults[:] = [dict(kind='kill_leader', what='', sites=[w.sent['move'][0].site], start=0, end=999)]
    w.sent['move'][0].t1 = 999


@check(stall)
def moves_go_on_through_one_fault(w):
    """A fault that the manual says a site rides out holds no move up for 20 s, if the move's sites have no other."""
    for ops in group(w.sent['move'], lambda o: o.call).values():
        o = ops[-1]
        t0, t1 = ops[0].t0, o.t1 or w.end
        sites = {o.site, o.q.to, shard(o.q.job, w.sinks), 'client'}
        near = [f for f in w.faults if f['start'] < t1 and (f['end'] or INF) + 3 > t0 and sites & set(f['sites'])]
        if len(near) == 1 and (f := near[0])['kind'] in SURVIVED:
            took = min(t1, f['end'] or INF) - max(t0, f['start'])
            worst(w, f'move during {f["kind"]}', took, lambda: f'{f["what"]} {f["start"]:.0f}..{f["end"]:.0f}')
            yield took > 20 and f'{took:.1f} s during {f}: {show(o)}'


@check(lambda w: w.faults.append(dict(kind='kill_site', what='', sites=['z01'], start=10**5, end=10**5 + 60)))
def jobs_pay_while_their_zone_is_down(w):
    for f in w.faults:
        if (
            f['kind'] in ('kill_site', 'pause_site')
            and f['sites'][0] in w.zones
            and f['end']
            and f['end'] - f['start'] > 8
            and not any(
                g is not f
                and g['start'] < f['end']
                and (g['end'] or INF) + 5 > f['start']
                and set(g['sites']) & {*f['sites'], *w.sinks}
                for g in w.faults
            )
        ):
            yield not any(
                p.zone == f['sites'][0] and f['end'] - 4 < p.time_ms / 1000 - w.wall < f['end'] - 1
                for ps in w.ledger.values()
                for p in ps
            ) and str(f)


@check(lambda w: w.strays.append(('z01', b'')))
def nothing_crashed_and_the_audit_passes(w):
    yield w.exits and f'ended by themselves: {w.exits}'
    yield w.strays and f'{len(w.strays)} replies to nothing'
    yield w.audit[0] and f'audit: {w.audit}'
    yield not w.evidence['still'] and 'the cluster never came to rest'


def acknowledged(w):
    return [(o, item.key, got) for o in w.got['send_to_job'] for item, got in zip(o.q.instructions, o.r.accepted)]


def inboxes(w):
    return {job: [e for p in ps for e in consumed(p)] for job, ps in w.paid.items() if job[0] == 'v'}


@check(lambda w: put(inboxes(w)['v0'][-1], payer='a'))
def no_acknowledged_instruction_is_lost(w):
    """Each answer, a repeat's too, names the number under which a step consumed the first body."""
    paid = {(job, e.payer): e.amount for job, effects in inboxes(w).items() for e in effects}
    for o, key, got in acknowledged(w):
        yield paid.get((o.q.job, key)) != got.number and show(o)


@check(lambda w: put(inboxes(w)['v0'][1], payer=inboxes(w)['v0'][0].payer))
def no_instruction_is_doubled_or_invented(w):
    unpaid = {(o.q.job, item.key) for o in w.sent['send_to_job'] for item in o.q.instructions}
    for job, effects in inboxes(w).items():
        for number, e in enumerate(effects, 1):
            yield (e.amount != number or (job, e.payer) not in unpaid) and f'{job}: {short(e)}'
            unpaid.discard((job, e.payer))


def swap(w):
    a, *_, b = inboxes(w)['v0']
    a.payer, b.payer = b.payer, a.payer


@check(swap)
def instructions_keep_their_order(w):
    sent, heard = {}, {}
    for o in w.sent['send_to_job']:
        for item in o.q.instructions:
            sent.setdefault(item.key, o.a)
    for o, key, _ in acknowledged(w):
        heard[key] = min(o.b, heard.get(key, INF))
    for job, effects in inboxes(w).items():
        latest = 0
        for e in effects:
            yield heard.get(e.payer, INF) < latest and f'{job}: {short(e)}'
            latest = max(latest, sent.get(e.payer, 0))
    for o, key, got in acknowledged(w):
        if heard[key] < o.a:
            yield not got.repeated and 'not called a repeat: ' + show(o)


def settings(w):
    """What the lineage says of each epoch: whether it is paused, and its version."""
    found = {}
    for chain in w.chains.values():
        now = dict(paused='false', version='1')
        for r in chain:
            if r.type == L.REASSIGN and r.labels:
                now = now | labels(r)
            if r.type in OPENS:
                found[r.job, r.epoch] = now
    return found


@check(lambda w: put(first(w.records, lambda r: r.labels == 'paused=false' and r.job == 'v0'), labels=''))
def a_paused_epoch_pays_nothing(w):
    by = settings(w)
    for key, p in final_payment(w).items():
        yield by[key]['paused'] == 'true' and short(p)


@check(lambda w: put(first(w.got['get_heads'], lambda o: o.tag == 'still paused').r.jobs[0], last_step=10**9))
def a_pause_holds_until_the_resume(w):
    """The sink is read straight after "paused", and again just before the resume is sent."""
    steps = {}
    for o in w.sent['get_heads']:
        if o.tag == 'paused':
            steps[o.q.jobs[0]] = o.r.jobs[0].last_step if o.r else INF
        if o.r and o.tag in ('paused', 'still paused'):
            j = o.r.jobs[0]
            yield (not j.paused or j.last_step > steps[j.job]) and show(o)


@check(lambda w: put(first(w.records, lambda r: r.labels == 'paused=true'), reason='nobody'))
def pauses_and_upgrades_are_as_asked(w):
    by = settings(w)
    wish = lambda o: ('version', '2') if o.name == 'upgrade_job' else ('paused', str(o.q.paused).lower())
    calls = w.sent['pause_job'] + w.sent['upgrade_job']
    asked = {(o.site, o.q.job, o.q.epoch + 1, o.q.reason, '='.join(wish(o))) for o in calls}
    for o in calls:
        if o.r and o.r.done:
            yield wish(o) not in by.get((o.q.job, o.q.epoch + 1), by.get((o.q.job, o.q.epoch), {})).items() and show(o)
    for r in w.records:
        if r.type == L.REASSIGN and r.labels:
            yield ((r.zone, r.job, r.epoch, r.reason, r.labels) not in asked or not r.requested_by) and str(r)


@check(lambda w: [put(r, labels='') for r in w.records if r.labels == 'version=2'])
def each_step_has_its_lineages_version(w):
    by = settings(w)
    for payments in w.paid.values():
        for p in payments:
            if p.effects:
                yield p.effects[0].payee != 'v' + by[p.job, p.epoch]['version'] and short(p)


def answers(w):
    return [o for o in w.got['query_job'] if o.r.HasField('answer')]


@check(lambda w: put(answers(w)[0].r, answer=answers(w)[0].q.question + ' 0'))
def a_query_tells_of_a_paid_state(w):
    for o in answers(w):
        paid = w.paid.get(o.q.job, [])
        question, h = o.r.answer.split()
        if o.r.step > len(paid):
            yield show(o)
        elif not o.r.step or paid[o.r.step - 1].effects:
            yield (question, h.lstrip('u')) != (
                o.q.question,
                paid[o.r.step - 1].effects[0].reference if o.r.step else state(w, o.q.job)[2],
            ) and show(o)


def lost_with_sink(w, o):
    """Whether the sink may have answered this from entries that it never shipped."""
    return any(x['kind'] == 'lose_sink' and x['start'] - 2 < o.t1 < x['end'] for x in w.events)


@check(lambda w: put(last(answers(w), lambda o: o.r.step > 50).r, step=1))
def a_query_is_current(w):
    steps = floors(
        [(j.job, o.b, j.last_step, o) for o in w.got['get_heads'] if not lost_with_sink(w, o) for j in o.r.jobs]
        + [(o.q.job, o.b, o.r.step, o) for o in answers(w)]
    )
    for o in answers(w):
        least, why = steps[o.q.job].before(o.a)
        yield o.r.step < (least or 0) and f'{show(o)} AFTER {show(why)}'


@check(lambda w: w.signed.append(N(**vars(w.chains['j0'][0]) | dict(zone='z09'))))
def no_two_zones_open_one_epoch(w):
    """This reads the zones' own trees too, which have the records that the sink never took."""
    void = {r.hash for r in w.signed if r.type == L.TAKEOVER} - {
        r.hash for r in w.records
    }  # These lost a race, and open nothing.
    for r in w.signed:
        yield r.previous in void and f'{r} follows a void Takeover'
    for key, records in group(
        (r for r in w.signed + w.records if r.type in OPENS and r.hash not in void), lambda r: (r.job, r.epoch)
    ).items():
        yield len({r.zone for r in records}) > 1 and str(records)


@check(lambda w: put(first(w.signed, lambda r: r.zone == 'z03' and w.chains[r.job][-1].epoch < 1 << 32), hash=b'x'))
def only_a_takeover_voids_a_record(w):
    taken = {r.hash for r in w.records}
    for r in w.signed:
        yield (
            r.hash not in taken
            and r.type != L.TAKEOVER
            and not {r.zone, r.peer} & set(w.restored)
            and w.chains.get(r.job, [r])[-1].epoch >> 32 <= r.epoch >> 32
            and str(r)
        )


def takeovers(w):
    return [r for r in w.records if r.type == L.TAKEOVER]


@check(lambda w: put(takeovers(w)[0], time_ms=0))
def a_takeover_needs_an_order(w):
    for r in takeovers(w):
        p = w.chains[r.job][r.position - 1]
        ends = {p.zone, p.peer} if p.type == L.SEAL else {p.zone}
        yield not any(x['site'] in ends and x['struck'] < when(w, r) < x['end'] + 30 for x in w.events) and str(r)


def zone_losses(w):
    return [x for x in w.events if 'struck' in x]


@check(lambda w: zone_losses(w)[0]['lost'].append('j0'))
def only_a_new_job_is_left_or_lost(w):
    for x in zone_losses(w):
        yield not any(x['struck'] < when(w, r) < x['back'] for r in takeovers(w)) and 'nothing was taken over'
        for job in x['left']:
            yield job not in x['said'].split() and f'{job} was left, and not named'
        for job in x['left'] + x['lost']:
            yield (
                when(w, w.chains[job][0]) < x['start'] - 5
                and f'{job} was {"lost" if job in x["lost"] else "left"} in {x["kind"]}'
            )


@check(lambda w: w.exports[0]['confirmed'].add('j0') or w.exports[0]['chains']['j0'].append(b'x'))
def exports_verify_and_never_disagree(w):
    aborts = {r.hash for r in w.signed + w.records if r.type == L.ABORT}
    for x in w.exports:
        yield (any(x['exits']) or set(x['jobs']) != set(x['chains'])) and f'{x["when"]}: {x["exits"]} {x["text"]}'
        for job, hashes in x['chains'].items():
            if job in x['confirmed']:
                yield hashes != [r.hash for r in w.chains[job][: len(hashes)]] and f'{job} {x["when"]}'
            else:
                yield hashes[-1] not in aborts and f'{job} is unconfirmed {x["when"]}'


@check(lambda w: put(w.paid['j0'][3], in_doubt=True))
def steps_in_doubt_are_listed(w):
    """Only a recovery makes them, and a live job has none."""
    marked = {(p.job, p.step) for ps in w.paid.values() for p in ps if p.in_doubt}
    listed = {(p.job, p.step) for p in w.doubts}
    yield marked != listed and f'listed or marked, but not both: {list(marked ^ listed)[:5]}'
    for job, step in marked:
        yield (job[0] == 'v' or shard(job, w.sinks) not in w.struck) and f'{job} step {step}'


def undoings(w):
    return {(o.site, o.q.id): (o.q.drain.zone, o.q.drain.id) for o in w.sent['undo_drain']}


def arrival(w, r):
    return last(
        w.chains[r.job][: r.position],
        lambda x: x.type in (L.CREATE, L.ADMIT) or x.type == L.TAKEOVER and x.zone != x.peer,
    )


def misbring(w):
    s = first(w.seals.values(), lambda s: s.request_id[0] == 'u')
    put(w.chains[s.job][arrival(w, s).position - 1], request_id='other')


@check(misbring)
def an_undo_takes_only_what_the_drain_brought(w):
    undone = undoings(w)
    for s in w.seals.values():
        if drain := undone.get((s.zone, s.request_id)):
            brought = w.chains[s.job][arrival(w, s).position - 1]
            yield (brought.zone, brought.request_id) != drain and f'{s} came by {brought}'


@check(lambda w: [put(o.r.drain, ended_ms=1) for o in drain_ends(w)])
def a_finished_undo_left_nothing_unnamed(w):
    undone = undoings(w)
    brought = group(
        (s for s in w.seals.values() if after(w, s) and after(w, s).type == L.ADMIT),
        lambda s: (s.zone, s.request_id, s.peer),
    )
    for o in drain_ends(w):
        if drain := undone.get((o.site, o.q.id)):
            named = {
                j.job
                for p in w.drains[o.site, o.q.id] + [x.r for x in w.got['get_drain'] if x.q.id == o.q.id]
                for j in p.left_jobs
            }
            for s in brought[(*drain, o.site)]:
                if s.job in named or after(w, s).time_ms >= o.r.drain.started_ms:
                    continue
                rest = w.chains[s.job][s.position + 2 :]
                yield (
                    not any(
                        r.time_ms <= o.r.drain.ended_ms + 1000
                        for r in rest
                        if r.type in (L.RETIRE, L.TAKEOVER) or r.type == L.SEAL and after(w, r).type != L.ABORT
                    )
                    and f'{s.job} stayed: {show(o)}'
                )


def barred(w, site, job):
    return (
        site not in w.zones
        or job == 'an instruction'
        or site == 'z03'
        and not w.options['admin']
        and job[0] != 'n'
        and labels(w.chains[job][0])['c'] == 'd'
    )


@check(lambda w: w.searches[0]['found']['offsite'].add('an instruction'))
def no_secret_is_where_it_may_never_be(w):
    for x in w.searches:
        for p, jobs in x['found'].items():
            for job in jobs:
                yield barred(w, p.split('.')[0], job) and f'{job} is at {p}'


@check(lambda w: w.searches[-1]['found']['z02.1'].clear())
def holders_and_standbys_have_their_states(w):
    """This also shows that the search can find a state. Compression may hide a few."""
    x = w.searches[-1]
    for p, jobs in x['found'].items():
        if due := {job for job, zones in x['allowed'].items() if p.split('.')[0] in zones}:
            yield len(due - jobs) > len(due) / 10 and f'{p} lacks {len(due - jobs)} of {len(due)}'


@check(lambda w: w.searches[-1]['allowed'].pop('j0'))
def states_are_erased_in_five_minutes(w):
    """A zone has half a minute more to find out that a copy is not needed."""
    if not w.options['erasure']:
        return
    x = w.searches[-1]
    yield x['seconds'] > 330 and f'the last search was after {x["seconds"]:.0f} s'
    for p, jobs in x['found'].items():
        for job in jobs:
            yield p.split('.')[0] not in x['allowed'].get(job, ()) and f'{job} is still at {p}'


@check(lambda w: w.commands[0].update(good=False))
def the_manuals_commands_succeed(w):
    for x in w.commands:
        yield not x['good'] and str(x)


def main():
    w = read(sys.argv[1])
    w.worst = {}
    failed = 0
    if '--job' in sys.argv:
        job = sys.argv[-1]
        for r in w.chains[job]:
            print(
                f'{when(w, r):.3f}',
                r.position,
                L.RecordType.Name(r.type),
                r.epoch,
                r.zone,
                r.peer,
                r.request_id,
                r.reason,
                r.step,
                r.labels,
            )
        print('exports:', [len(x['chains'].get(job, [])) for x in w.exports], 'last payment:', short(w.paid[job][-1:]))
        for o in w.ops:
            if getattr(o.q, 'job', None) == job:
                print(show(o))
        return 0
    if not w.evidence:
        print(
            'BROKEN: the cluster gave no final evidence. Open calls:',
            *[show(o) for o in w.ops if o.t1 is None][-8:],
            sep='\n  ',
        )
        return 1
    for name in [name for name, (f, _) in CHECKS.items() if f.unless & {x['kind'] for x in w.events}]:
        print('not promised here:', name)
        del CHECKS[name]
    if '--doctor' in sys.argv:
        for name, (f, doctor) in CHECKS.items():
            sys.stdout.flush()
            if not (child := os.fork()):
                results = list(f(w))
                before = sum(map(bool, results))
                if not results:
                    print('unused', name, flush=True)
                    os._exit(0)
                for cache in 'known', 'seen':
                    w.__dict__.pop(cache, 0)
                doctor(w)
                for cache in 'known', 'seen':
                    w.__dict__.pop(cache, 0)
                now = sum(map(bool, f(w)))
                print(
                    'caught' if now > before else 'MISSED', name, f'({before} faults before, {now} after)', flush=True
                )
                os._exit(now <= before)
            failed += os.waitpid(child, 0)[1] != 0
        print(f'{failed} checks missed their spoiled record')
        return int(failed > 0)
    print(
        f'{len(w.ops)} attempts, {len(w.faults)} faults, {len(w.records)} records, {len(w.seals)} seals, {sum(map(len, w.ledger.values()))} payments, {len(w.drains)} drains'
    )
    print('outcomes:', dict(collections.Counter(M.Outcome.Name(o.r.outcome) for _, _, o in firsts(w))))
    for name, (f, _) in CHECKS.items():
        looked, wrong = 0, []
        for x in f(w):
            looked += 1
            x and wrong.append(x)
        print(f'{"BROKEN" if wrong else "held":6} {name:44} {looked:8} {len(wrong) or "":>5}')
        failed += bool(wrong)
        for x in wrong[:3]:
            print('         ', x[:900])
    late = [
        p.time_ms / 1000 - o.tag[3] for o in judged(w) if o.tag[0] == 'DONE' and (p := final_payment(w).get(o.tag[1:3]))
    ]
    print(
        f'for comparison, by the clocks {sum(x > 0.001 for x in late)} of {len(late)} last payments are dated after "done", by up to {max(late, default=0) * 1000:.0f} ms'
    )
    for name, (seconds, what) in w.worst.items():
        print(
            f'longest wait of a {name}{"" if "during" in name else " with no fault at its sites"}: {seconds:.1f} s, {what[:330]}'
        )
    print(f'{failed} of {len(CHECKS)} checks broken')
    return int(failed > 0)


if __name__ == '__main__':
    sys.exit(main())
