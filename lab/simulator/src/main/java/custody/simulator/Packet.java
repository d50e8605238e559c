package custody.simulator;

import com.google.protobuf.Message;
import custody.api.AdvanceRequest;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;

/** A message between two sites, and what its arrival does. */
record Packet(String from, String to, Message body, Runnable arrival) {
  boolean goes(String sender, String receiver) {
    return from.equals(sender) && to.equals(receiver);
  }

  boolean isEnvelope() {
    return body instanceof PeerCall call && call.hasEnvelopes();
  }

  boolean isAhead() {
    return body instanceof PeerCall call && call.hasAhead();
  }

  boolean isReclaim() {
    return body instanceof PeerCall call
        && call.getEnvelopes().getParcelsList().stream()
            .anyMatch(parcel -> !parcel.hasState() && !parcel.hasAhead());
  }

  /** Whether it takes records to the sink, directly or through a peer. */
  boolean isAdvanceForRecovery() {
    return isAdvance() && advance().getRecovery() > 0;
  }

  boolean isAdvance() {
    return advance().getBundlesCount() > 0;
  }

  /** Whether it takes a fence there. */
  boolean isFence() {
    return advance().getFence();
  }

  private AdvanceRequest advance() {
    Message message = body instanceof PeerCall call ? call.getRelay() : body;
    return message instanceof Request request
        ? request.getAdvance()
        : AdvanceRequest.getDefaultInstance();
  }

  /** Whether it is a shard's answer to a probe, directly or through a peer. */
  boolean showsLastSeen() {
    Message message = body instanceof PeerAnswer answer ? answer.getRelayed() : body;
    return message instanceof Reply reply && reply.getAdvance().hasLastSeen();
  }

  boolean isVerdict() {
    return body instanceof PeerAnswer answer && answer.hasVerdicts();
  }
}
