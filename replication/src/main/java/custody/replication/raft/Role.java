package custody.replication.raft;

/** What a replica is doing in its current term. A change of role discards all that the old knew. */
sealed interface Role permits Follower, Candidate, Leader, Role.Leaderless {
  record Leaderless() implements Role {}
}
