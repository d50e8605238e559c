"""A client of Session.Open, written from docs/api.md, that records every attempt.

`a` and `b` are the places of an attempt's sending and of its answer in one count of this process's events, so that no check of safety needs a clock."""

import asyncio, collections, itertools, random, time
import grpc
from api import S

Op = collections.namedtuple('Op', 'site replica a b t0 t1 request reply call tag')


class Lane:
    """One stream to whichever replica says that it leads. It is given up after `patience` seconds of silence, so a patient lane stays with a deposed leader."""

    def __init__(l, client, site, patience):
        l.client, l.site, l.patience, l.replica = client, site, patience, None
        l.live, l.wake, l.queue, l.waiting = asyncio.Event(), asyncio.Event(), [], {}
        root, key, cert = client.c.keys(site)
        l.tls = grpc.ssl_channel_credentials(root, key, cert)
        l.task = asyncio.create_task(l.run())

    async def dial(l, replica):
        channel = grpc.aio.secure_channel(
            f'127.0.0.1:{l.client.c.port[replica]}',
            l.tls,
            [
                ('grpc.use_local_subchannel_pool', 1),
                ('grpc.enable_http_proxy', 0),
                ('grpc.max_receive_message_length', 17 << 20),
            ],
        )
        stream = channel.stream_stream('/custody.v1.Session/Open', S.Requests.SerializeToString, S.Replies.FromString)()
        try:
            if await asyncio.wait_for(stream.read(), 1.2) is not grpc.aio.EOF:
                return replica, channel, stream
        except (grpc.RpcError, asyncio.TimeoutError):
            pass
        await channel.close()

    async def write(l, stream):
        while True:
            try:
                await asyncio.wait_for(l.wake.wait(), 0.3)
            except asyncio.TimeoutError:
                pass
            l.wake.clear()
            batch, size = [], 0
            while l.queue and len(batch) < 2000 and size < 4 << 20:
                batch.append(l.queue.pop(0))
                size += batch[-1].ByteSize()
            if l.queue:
                l.wake.set()
            await stream.write(S.Requests(requests=batch))

    async def run(l):
        async def drop(dials, keep):
            for d in dials:
                if (found := await d) and found is not keep:
                    await found[1].close()

        while True:
            dials = [asyncio.create_task(l.dial(r)) for r in l.client.c.replicas[l.site]]
            found = None
            for d in asyncio.as_completed(dials):
                if found := await d:
                    break
            l.client.spawn(drop(dials, found))
            if not found:
                await asyncio.sleep(0.25)
                continue
            l.replica, channel, stream = found
            l.live.set()
            writer = asyncio.create_task(l.write(stream))
            writer.add_done_callback(lambda t: t.cancelled() or t.exception())
            try:
                while (got := await asyncio.wait_for(stream.read(), l.patience)) is not grpc.aio.EOF:
                    for reply in got.replies:
                        if waiter := l.waiting.pop(reply.id, None):
                            waiter.done() or waiter.set_result((next(l.client.count), l.client.now(), reply))
                        else:
                            l.client.strays.append((l.site, reply.SerializeToString()))
            except (grpc.RpcError, asyncio.TimeoutError):
                pass
            l.live.clear()
            writer.cancel()
            l.queue = []
            for waiter in l.waiting.values():
                waiter.done() or waiter.set_result((None, None, None))
            l.waiting = {}
            await channel.close()


class Client:
    def __init__(k, c):
        k.c, k.ops, k.strays, k.count, k.tasks, k.began, k.wall = (
            c,
            [],
            [],
            itertools.count(1),
            set(),
            time.monotonic(),
            time.time(),
        )
        k.lanes = {s: [Lane(k, s, 1.5), Lane(k, s, 7)] for s in c.sites}
        k.open = set()

    def now(k):
        return time.monotonic() - k.began

    def leader(k, site):
        return k.lanes[site][0].replica

    def spawn(k, work):
        task = asyncio.create_task(work)
        k.tasks.add(task)
        task.add_done_callback(k.tasks.discard)
        return task

    async def ask(k, site, lane=None, tag=None, record=True, **call):
        """Repeats the call on each new stream until it is answered, and returns its result, or None for a refusal."""
        l = k.lanes[site][random.random() < 0.25 if lane is None else lane]
        number = next(k.count)
        ((name, _),) = call.items()
        if name == 'move':
            k.open.add(number)
        for _ in range(500):
            await l.live.wait()
            if not l.live.is_set():
                continue
            a = next(k.count)
            request = S.Request(id=a, **call)
            waiter = l.waiting[a] = asyncio.get_running_loop().create_future()
            l.queue.append(request)
            l.wake.set()
            at = len(k.ops)
            if record:
                kept = request
                if name == 'create_job' and len(request.create_job.state) > 200:
                    kept = S.Request()
                    kept.CopyFrom(request)
                    kept.create_job.state = request.create_job.state[:200]
                k.ops.append(Op(site, l.replica, a, None, k.now(), None, kept.SerializeToString(), None, number, tag))
            b, t1, reply = await waiter
            if reply is not None:
                if record:
                    k.ops[at] = k.ops[at]._replace(b=b, t1=t1, reply=reply.SerializeToString())
                k.open.discard(number)
                return getattr(reply, name) if reply.HasField(name) else None
