"""Policies and closures are obeyed, and states are only where they may be."""

from types import SimpleNamespace as N

from api import RULES, L, Z
from record import (
    INF,
    D,
    M,
    check,
    firsts,
    group,
    labels,
    last,
    put,
    short,
    show,
    versions,
)


def forbid(w):
    r = last(w.records, lambda r: r.type == L.ADMIT and r.job[0] == 'j')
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


@check(lambda w: put(w, misplaced={'z01': ['j0']}))
def evictions_end_by_themselves(w):
    for z, jobs in getattr(w, 'misplaced', {}).items():
        yield jobs and f'{z} still has {jobs[:5]}'


def barred(w, site, job):
    return (
        site not in w.zones
        or job == 'an instruction'
        or site == 'z03'
        and not w.options['admin']
        and job[0] != 'n'
        and job in w.chains
        and labels(w.chains[job][0])['c'] == 'd'
    )


@check(lambda w: w.searches[0]['found']['offsite'].add('an instruction'))
def no_secret_is_where_it_may_never_be(w):
    for x in w.searches:
        for p, jobs in x['found'].items():
            for job in jobs:
                yield barred(w, p.split('.')[0], job) and f'{job} is at {p}'


@check(lambda w: w.searches[0]['found']['z02.1'].clear())
def holders_and_standbys_have_their_states(w):
    """This also shows that the search can find a state. Compression may hide a few, and a large one may be ciphertext."""
    x = w.searches[0]
    for p, jobs in x['found'].items():
        if due := {job for job, zones in x['allowed'].items() if p.split('.')[0] in zones} - w.large:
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
