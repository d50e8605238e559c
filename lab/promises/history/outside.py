"""What lies outside the sink: the off-site log's storage, and PostgreSQL with a reader of its own."""

import asyncio
import glob
import gzip
import hashlib
import os
import shutil
import signal
import struct
import subprocess
import time

from api import O


class Offsite:
    """Each replica reaches the storage by a link of its own. While it is "unmounted", that link leads to an empty folder."""

    def __init__(self, folder):
        self.dir, self.real, self.empty, self.seen, self.ends = (
            folder,
            folder + '/offsite',
            folder + '/unmounted',
            {},
            {},
        )
        os.mkdir(self.real)
        os.mkdir(self.empty)

    def path(self, p):
        return f'{self.dir}/mount-{p}'

    def mount(self, p, there=True):
        os.symlink(self.real if there else self.empty, self.path(p) + '~')
        os.replace(self.path(p) + '~', self.path(p))

    def file(self, shard, n):
        try:
            data = open(f'{self.real}/{shard}/log/entries/{n - n % 10000:016}/{n:016}.pb.gz', 'rb').read()
        except FileNotFoundError:
            return None
        return hashlib.sha256(data).digest(), O.OffsiteFile.FromString(gzip.decompress(data))

    def shipped(self, shard):
        """The last payment that the log has at this moment. Notes each file's hash as it is first seen."""
        seen = self.seen.setdefault(shard, [])
        while found := self.file(shard, len(seen) + 1):
            seen.append(found[0])
            self.ends[shard] = found[1].end.payments
        return self.ends.get(shard, 0)

    def summary(self, shard):
        self.shipped(shard)
        names = sorted(int(os.path.basename(p)[:16]) for p in glob.glob(f'{self.real}/{shard}/log/entries/*/*.pb.gz'))
        files = []
        for n in names:
            digest, f = self.file(shard, n)
            files.append(
                dict(
                    name=n,
                    file=f.end.file,
                    position=f.end.position,
                    payments=f.end.payments,
                    mark=(f.mark.position, f.mark.hash),
                    bytes=sum(map(len, f.entries[:-1])),
                    entries=[hashlib.sha256(e).digest() for e in f.entries],
                    changed=n <= len(self.seen[shard]) and digest != self.seen[shard][n - 1],
                )
            )
        return files


class Postgres:
    PORT = 5432

    def __init__(self, folder, databases):
        self.bin, self.dir, self.server, self.log = (
            sorted(glob.glob('/usr/lib/postgresql/*/bin'))[-1],
            folder + '/pg',
            None,
            folder + '/pg.log',
        )
        os.chmod(folder, 0o711)
        os.mkdir(self.dir)
        shutil.chown(self.dir, 'nobody')
        self.user = dict(user='nobody', cwd='/')
        subprocess.run(
            [self.bin + '/initdb', '-N', '-A', 'trust', '-U', 'custody', '-E', 'UTF8', self.dir + '/data'],
            check=True,
            capture_output=True,
            **self.user,
        )
        self.start()
        for name in databases:
            self.tool('createdb', name)

    def tool(self, name, *args):
        return subprocess.run(
            [f'{self.bin}/{name}', '-h', '127.0.0.1', '-U', 'custody', *args],
            capture_output=True,
            text=True,
            timeout=120,
            **self.user,
        )

    def setting(self, shard):
        return f'ledger=jdbc:postgresql://127.0.0.1:{self.PORT}/{shard}?user=custody'

    def start(self):
        self.server = subprocess.Popen(
            [self.bin + '/postgres', '-D', self.dir + '/data', '-k', '', '-h', '127.0.0.1', '-c', 'max_wal_size=128MB'],
            stderr=open(self.log, 'ab'),
            **self.user,
        )
        for _ in range(300):
            if not self.tool('pg_isready', '-d', 'postgres').returncode:
                return
            time.sleep(0.2)

    def stop(self):
        if self.server:
            self.server.send_signal(signal.SIGQUIT)
            self.server.wait()
            self.server = None


class Reader:
    """Just enough of PostgreSQL's protocol for one query at a time. `rows` gives None for any failure."""

    def __init__(self, database):
        self.database, self.link = database, None

    async def results(self):
        rows, failed = [], False
        while True:
            kind, size = struct.unpack('!cI', await self.link[0].readexactly(5))
            body = await self.link[0].readexactly(size - 4)
            if kind == b'D':
                at, row = 2, []
                while at < len(body):
                    n = max(0, struct.unpack_from('!i', body, at)[0])
                    row.append(body[at + 4 : at + 4 + n].decode())
                    at += 4 + n
                rows.append(tuple(row))
            failed |= kind == b'E'
            if kind == b'Z':
                return None if failed else rows

    async def rows(self, query):
        try:
            if not self.link:
                self.link = await asyncio.open_connection('127.0.0.1', Postgres.PORT)
                hello = f'user\0custody\0database\0{self.database}\0\0'.encode()
                self.link[1].write(struct.pack('!II', len(hello) + 8, 196608) + hello)
                await asyncio.wait_for(self.results(), 10)
            self.link[1].write(b'Q' + struct.pack('!I', len(query) + 5) + query.encode() + b'\0')
            return await asyncio.wait_for(self.results(), 60)
        except (OSError, EOFError, asyncio.TimeoutError):
            if self.link:
                self.link[1].close()
            self.link = None
