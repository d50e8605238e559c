"""Files of jobs and of instructions, which an operator runs again until the command succeeds. Some runs are killed."""

import asyncio
import csv
import random

from api import INSTRUCTION_SECRET
from load import chance
from wide import WideLoad


class FileLoad(WideLoad):
    def __init__(self, k, **more):
        super().__init__(k, **more)
        self.files = []

    async def run_file(self, entry, words, table):
        path = f'{self.cluster.dir}/{self.id("file")}.csv'
        with open(path, 'w', newline='') as file:
            csv.writer(file).writerows(table)
        entry.update(t0=self.client.now(), runs=[])
        self.files.append(entry)
        for _ in range(8):
            run = await self.client.command(
                *words,
                path,
                *('--count', str(len(table) - 1), '--timeout', '5s', '--json'),
                killed_after=random.uniform(0.8, 2.5) if chance(0.3) else 300,
            )
            entry['runs'].append(run)
            if run['code'] == 1 or not run['code'] and chance(0.6) or not self.on:
                return

    async def import_jobs(self):
        requests = [self.creation(self.id('i'), 3000, random.choice([2, 4, 10**9]), size=20) for _ in range(12)]
        zones = [self.home(r) for r in requests]
        entry = dict(jobs=[r.SerializeToString() for r in requests], zones=zones)
        table = [(r.job, z, r.kind, r.labels['c'], r.labels['g'], r.state.decode()) for r, z in zip(requests, zones)]
        await self.run_file(entry, ('job', 'import'), [('job', 'zone', 'kind', 'label:c', 'label:g', 'state'), *table])

    async def send_file(self):
        """Its bodies are large, so that one job's rows need several calls."""
        jobs = random.sample([j for j in self.live if j[1].isdigit()], 3)
        rows = [(random.choice(jobs + jobs[:1] * 3), self.id('kf')) for _ in range(24)]
        table = [(job, key, f'{key} {"x" * random.choice([9, 60000])} {INSTRUCTION_SECRET}') for job, key in rows]
        await self.run_file(dict(rows=rows), ('job', 'send', '--file'), [('job', 'key', 'body'), *table])

    async def file_traffic(self):
        while self.on:
            await random.choice([self.import_jobs, self.send_file])()
            await asyncio.sleep(random.uniform(1, 5))

    def start_live(self):
        super().start_live()
        self.go(self.file_traffic())
