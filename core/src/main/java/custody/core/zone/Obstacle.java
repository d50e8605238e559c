package custody.core.zone;

import custody.api.MoveReply;

/**
 * Why a job may not be sealed to some zone.
 *
 * @param byAdvert whether it rests on that zone's advert, which may be out of date
 */
public record Obstacle(MoveReply.Outcome outcome, String detail, boolean byAdvert) {}
