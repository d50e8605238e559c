package custody.replication.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import custody.replication.proto.Member;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** JRaft never dials, so its host is a member's address in hex and its port the member's number. */
final class Peers {
  private Peers() {}

  static PeerId id(Member member) {
    return new PeerId(
        HexFormat.of().formatHex(member.getAddressBytes().toByteArray()), member.getNumber() + 1);
  }

  static List<PeerId> ids(Collection<Member> members) {
    return members.stream().map(Peers::id).toList();
  }

  static Member member(Endpoint endpoint) {
    var address = new String(HexFormat.of().parseHex(endpoint.getIp()), StandardCharsets.UTF_8);
    return Member.newBuilder().setNumber(endpoint.getPort() - 1).setAddress(address).build();
  }

  static List<Member> members(@Nullable List<PeerId> ids) {
    return ids == null ? List.of() : ids.stream().map(id -> member(id.getEndpoint())).toList();
  }
}
