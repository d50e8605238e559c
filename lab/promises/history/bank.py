"""A bank's endpoint, written from docs/delivery.md. It keeps the three rules, and is otherwise as awkward as they allow."""

import asyncio
import json
import random
import re
import zlib

from api import shard
from cluster import BANK_PORT

TERMS = 'job', 'step', 'payer', 'payee', 'amount', 'currency', 'reference'


class Bank:
    def __init__(self, client):
        self.client, self.cluster, self.awkward = client, client.cluster, True
        # By id: each set of terms that came, the outcome, how far the off-site log was at the first post,
        # and the places in the order of events of that post and of the first reply with a final answer.
        self.books = {}

    async def open(self):
        self.server = await asyncio.start_server(self.serve, '127.0.0.1', BANK_PORT)

    def answer(self, payment, shipped):
        place = next(self.client.count)
        draw = zlib.crc32(payment['id'].encode()) % 1000
        entry = self.books.setdefault(
            payment['id'],
            dict(
                terms=set(), posts=0, posted=place, time=self.client.now(), shipped=shipped, outcome=None, answered=None
            ),
        )
        entry['terms'].add(tuple(str(payment[name]) for name in TERMS))
        entry['posts'] += 1
        if not entry['outcome'] and self.awkward and draw >= 997 and entry['posts'] < 5:
            return dict(id=payment['id'], outcome='retry')
        if not entry['outcome']:
            entry['outcome'] = 'rejected' if self.awkward and draw < (40 if payment['job'][0] == 'v' else 2) else 'paid'
        return dict(id=payment['id'], outcome=entry['outcome'])

    async def serve(self, reader, writer):
        """Some replies are late, partial, errors or never sent, though their payments are made."""
        try:
            while True:
                header = (await reader.readuntil(b'\r\n\r\n')).decode()
                payments = json.loads(
                    await reader.readexactly(int(re.search(r'content-length: *(\d+)', header, re.I)[1]))
                )['payments']
                offsite, sinks = self.cluster.offsite, self.cluster.sinks
                shipped = {s: offsite.shipped(s) for s in sinks} if offsite else {}
                answers = [self.answer(p, shipped.get(shard(p['job'], sinks))) for p in payments]
                draw = random.random() if self.awkward else 1
                if draw < 0.005:
                    break
                status, answers = (500, []) if draw < 0.01 else (200, answers[::2] if draw < 0.02 else answers)
                if 0.02 <= draw < 0.025:
                    await asyncio.sleep(random.random() * 3)
                for each in answers:
                    if each['outcome'] != 'retry':
                        self.books[each['id']]['answered'] = self.books[each['id']]['answered'] or next(
                            self.client.count
                        )
                body = json.dumps(dict(answers=answers)).encode()
                writer.write(
                    b'HTTP/1.1 %d Answer\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s'
                    % (status, len(body), body)
                )
                await writer.drain()
        except (OSError, asyncio.IncompleteReadError):
            pass
        writer.close()
