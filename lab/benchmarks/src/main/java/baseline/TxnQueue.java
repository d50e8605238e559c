package baseline;

import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends steps to one zone, with a bounded number of txns in flight. Steps that had to wait are
 * packed, up to the batch size, as nested txns, so that each keeps its own condition. There is no
 * batching timer.
 */
final class TxnQueue {
  record Outcome(boolean conditionHeld, long revision) {}

  private record Step(TxnRequest txn, CompletableFuture<Outcome> outcome) {}

  private final List<KVGrpc.KVStub> stubs;
  private final int batchSize;
  private final ArrayDeque<Step> waiting = new ArrayDeque<>();
  private int freeSlots;
  private int nextStub;

  TxnQueue(Zone zone, Options options) {
    stubs = zone.asyncStubs();
    batchSize = options.batch;
    freeSlots = options.inFlight;
  }

  CompletableFuture<Outcome> submit(TxnRequest txn) {
    var step = new Step(txn, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(step);
    }
    sendNext();
    return step.outcome;
  }

  private void sendNext() {
    List<Step> steps;
    KVGrpc.KVStub stub;
    synchronized (this) {
      if (freeSlots == 0 || waiting.isEmpty()) return;
      freeSlots--;
      steps = new ArrayList<>();
      while (steps.size() < batchSize && !waiting.isEmpty()) steps.add(waiting.poll());
      stub = stubs.get(nextStub);
      nextStub = (nextStub + 1) % stubs.size();
    }
    stub.txn(
        pack(steps),
        new StreamObserver<>() {
          @Override
          public void onNext(TxnResponse response) {
            releaseSlot();
            long revision = response.getHeader().getRevision();
            for (int i = 0; i < steps.size(); i++) {
              var own = steps.size() == 1 ? response : response.getResponses(i).getResponseTxn();
              steps.get(i).outcome.complete(new Outcome(own.getSucceeded(), revision));
            }
          }

          @Override
          public void onError(Throwable error) {
            releaseSlot();
            steps.forEach(step -> step.outcome.completeExceptionally(error));
          }

          @Override
          public void onCompleted() {}
        });
  }

  private void releaseSlot() {
    synchronized (this) {
      freeSlots++;
    }
    sendNext();
  }

  private static TxnRequest pack(List<Step> steps) {
    if (steps.size() == 1) return steps.getFirst().txn;
    var outer = TxnRequest.newBuilder();
    steps.forEach(step -> outer.addSuccess(RequestOp.newBuilder().setRequestTxn(step.txn)));
    return outer.build();
  }
}
