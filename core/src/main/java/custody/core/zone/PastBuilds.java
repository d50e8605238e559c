package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Code;
import custody.core.Key;
import custody.core.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * S8: the builds that may have paid steps here, and that {@link AcceptedCode} does not list. Those
 * are the builds of dropped versions, and workers' code that has no fingerprint.
 */
public record PastBuilds(Store store) {
  public List<Code> all() {
    var builds = new ArrayList<Code>();
    store.forEach(Key.of(Keys.PAST_BUILDS), Code.parser(), (_, build) -> builds.add(build));
    return builds;
  }

  void add(Code build) {
    store.put(
        Key.of(Keys.PAST_BUILDS, build.getKind(), build.getVersion())
            .concat(ByteString.copyFromUtf8(build.getFingerprint())),
        build);
  }
}
