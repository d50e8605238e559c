"""Promise 3: each lineage is one verifiable chain."""

import base64
from types import SimpleNamespace as N

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from api import L, Z
from record import (
    INF,
    OPENS,
    J,
    check,
    era,
    first,
    group,
    last,
    lost_with_sink,
    on_a_backup,
    put,
    restores,
    sha,
    short,
    show,
    when,
    written_off_at,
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
    for c in w.certificates + [
        o.r.certificate for o in w.got['get_consistency'] if era(w, o) == len(restores(w, o.site))
    ]:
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
    holders = group((j for z, js in w.held.items() if z not in w.written_off for j in js if j.status != J.STRANDED), lambda j: j.job)
    for job in set(w.chains) | set(holders) | {j for j, h in w.heads.items() if h.HasField('head')}:
        r = w.chains[job][-1] if job in w.chains else None
        h = w.heads.get(job)
        yield (
            not r
            or not h
            or h.head.hash != r.hash
            or [(j.zone, j.epoch) for j in holders[job]] != ([] if r.type == L.RETIRE or job in w.stranded else [(r.zone, r.epoch)])
        ) and f'{job}: ends {r}; head {short(h)}; held {short(holders[job])}'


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


@check(
    lambda w: put(
        first(
            w.signed, lambda r: r.type == L.CREATE and r.zone not in w.restored and w.chains[r.job][-1].epoch < 1 << 32
        ),
        hash=b'x',
    )
)
def only_a_takeover_voids_a_record(w):
    taken = {r.hash for r in w.records}
    for r in w.signed:
        yield (
            r.hash not in taken
            and r.type != L.TAKEOVER
            and not {r.zone, r.peer} & set(w.restored)
            and when(w, r) < written_off_at(w, [r.zone]) - 2
            and w.chains.get(r.job, [r])[-1].epoch >> 32 <= r.epoch >> 32
            and str(r)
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


def rotations(w):
    return [f for f in w.faults if f['kind'] in ('rotate', 'revoke') and f.get('ok')]


@check(lambda w: rotations(w)[0].update(roster=99))
def changes_end_and_old_keys_sign_nothing_new(w):
    for f in w.faults:
        if f['kind'] in ('rotate', 'revoke', 'rotate_tls', 'replace'):
            yield (f.get('ok') is False or not f['end']) and f'never succeeded: {f}'
    for f in rotations(w):
        for o in w.got['get_consistency']:
            if o.site == f['what'] and o.a > f['b']:
                yield o.r.certificate.roster_version <= f['roster'] and f'after {f}: {show(o)}'


@check(lambda w: w.kept_keys.append('doctored'))
def replicas_delete_retired_keys(w):
    for f in rotations(w):
        yield None
    yield w.kept_keys and f'still on disk at the end: {w.kept_keys}'


@check(lambda w: put(w.got['get_sink'][-1].r, halted='doctored'))
def nothing_sound_halts_or_counts_as_restored(w):
    for o in w.got['get_sink']:
        yield (
            (o.r.halted or o.r.strangers or o.r.forks_refused and not w.events)
            and not on_a_backup(w, o)
            and not lost_with_sink(w, o, INF)
            and show(o)
        )
    for o in w.ops:
        if o.refusal:
            yield o.refusal.code == 15 and not lost_with_sink(w, o, INF) and not on_a_backup(w, o) and show(o)
    for z, data in w.evidence['zones'].items():
        info = Z.ZoneInfo.FromString(data)
        yield (
            info.restored or info.alarms or info.disputed
        ) and f'{z}: {info.restored} {short(info.alarms)} {info.disputed} disputed'


@check(lambda w: w.strays.append(('z01', b'')))
def nothing_crashed_and_the_audit_passes(w):
    yield w.exits and f'ended by themselves: {w.exits}'
    yield w.strays and f'{len(w.strays)} replies to nothing'
    yield w.audit[0] and f'audit: {w.audit}'
    yield not w.evidence['still'] and 'the cluster never came to rest'
