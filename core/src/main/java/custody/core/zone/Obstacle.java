package custody.core.zone;

import custody.api.MoveReply;

/** Why a job may not be sealed to some zone. */
public record Obstacle(MoveReply.Outcome outcome, String detail) {}
