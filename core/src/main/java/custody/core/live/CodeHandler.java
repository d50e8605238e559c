package custody.core.live;

import custody.api.Code;
import custody.api.Reply;
import custody.api.SetCodeReply;
import custody.api.SetCodeRequest;
import custody.api.Versions;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.term.Term;
import java.util.List;

/** J4: changes the code that the zone accepts. */
public record CodeHandler(Term term) {
  public void onRequest(SetCodeRequest request, Answer answer) {
    if (!Versions.isValid(request.getCode())) {
      throw Refused.invalid("the code needs a kind, and a version from 1 to " + Versions.HIGHEST);
    } else if (!term.state().format().has(Feature.CODE_VERSIONS)) {
      throw Refused.notNow("versions need the zone to be finalized; see `custody finalize --help`");
    } else if (term.proposals().isBacklogged()) {
      throw Refused.overloaded("commands are waiting");
    }
    List<Code> before = accepted();
    SetCodeRequest.Builder change = request.toBuilder();
    if (!term.state().format().has(Feature.PINNED_BUILDS)) {
      change.setCode(Versions.formerly(request.getCode()));
    }
    term.proposals()
        .submit(
            Command.newBuilder().setSetCode(change),
            applied -> {
              var reply = SetCodeReply.newBuilder().setChanged(!accepted().equals(before));
              if (reply.getChanged()) {
                term.pool().onCodeChanged();
              }
              answer.send(
                  applied.refusal() == null
                      ? Reply.newBuilder().setSetCode(reply)
                      : applied.refusal().reply());
            });
  }

  private List<Code> accepted() {
    return term.state().workers().code().all();
  }
}
