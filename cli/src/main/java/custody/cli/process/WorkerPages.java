package custody.cli.process;

import custody.client.worker.Worker;
import custody.client.worker.WorkerStatus;
import custody.server.http.Exposition;
import custody.server.http.HttpCall;
import custody.server.http.HttpListener;
import custody.server.http.Probes;
import custody.server.http.Response;
import java.io.IOException;

/** A worker's probes and metrics. They hold only counts, since callers have no certificate. */
record WorkerPages(Worker worker) implements HttpListener.Handler {
  @Override
  public Response answer(HttpCall call) throws IOException {
    WorkerStatus status = worker.status();
    return call.path().equals("/metrics")
        ? metrics(status)
        : new Probes(() -> false, status::isReady).answer(call);
  }

  private Response metrics(WorkerStatus status) throws IOException {
    var out = new Exposition(worker.zone());
    out.gauge("worker_jobs", "Jobs that it has, failed ones included.", status.jobs());
    out.gauge("worker_jobs_failed", "Jobs that have failed on it.", status.failedJobs());
    out.gauge("worker_used_bytes", "What its jobs take of its room.", status.usedBytes());
    out.gauge("worker_room_bytes", "The most that its jobs may take.", status.roomBytes());
    out.counter("worker_steps_paid", "Steps that it has had paid.", status.paidSteps());
    out.gauge(
        "worker_overdue_seconds",
        "How long its oldest due step has waited to be paid.",
        status.overdueMs() / 1e3);
    out.flag("worker_reaches_zone", "Whether it has a stream to its zone.", status.reachesZone());
    out.gauge(
        "worker_unreachable_shards",
        "The sink's shards that do not answer it.",
        status.unreachableShards());
    return out.response();
  }
}
