# What each interface costs

These are single runs on earlier builds, kept for their methods and proportions.

## The API

Calls a second, to one zone of three replicas on loopback. This is one run of
`mvn -pl cli -am verify -Dit.test=ApiBenchmark`, on 32 AMD EPYC cores. Each cell is only 3 s long.

| Call | Callers | Session | Unary gRPC | HTTP/JSON |
| --- | --- | --- | --- | --- |
| `GetJob` | 1 | 693 | 626 | 325 |
| `GetJob` | 64 | 29,497 | 16,037 | 18,633 |
| `GetJob`, in batches of 1,000 | 1 | | | 22,000 |
| `ListJobs`, 1,000 jobs | 1 | 69 | 61 | 30 |
| `CreateJob` with 4 MiB, of an id that is taken | 1 | 20 | 23 | 3 |

## The sink

In `SinkBenchmark`, with three replicas and the load on 8 AMD EPYC cores and one disk, one sink with 2 million cached jobs took
196,000 payments a second. At 33,000 a second an advance's p99 was 8 to 17 ms. With 20 million jobs, few of them
cached, it took about 50,000.

## Replication

`Benchmark` times the module alone, as three processes on loopback with fsync and without TLS:

```sh
mvn -q -pl replication test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
cd replication/target
java -cp classes:test-classes:$(cat cp) custody.replication.Benchmark 1 \
  -2:1024:30 -1:1024:10 -3:262144:8 -1:4194304:8 40:1024:10 40:1024:20 0:0:10
```
