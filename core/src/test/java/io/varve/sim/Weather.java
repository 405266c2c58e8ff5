package io.varve.sim;

/** How rough a run is. The milder it is, the more is promised. */
enum Weather {
  CALM,
  /** Nothing fails, but tasks hand over, routers restart, and the topic grows and falls quiet. */
  ROUTINE,
  /** One store, writer, worker or leader fails at a time, which must fail no query. */
  SINGLE,
  /** Quorum is lost for longer than every lease, and routers restart meanwhile. */
  OUTAGE,
  STORM;

  static Weather random(World world) {
    int draw = world.between(1, 100);
    if (Backlogs.areIn(world)) {
      return STORM;
    }
    if (Delays.areIn(world)) {
      return draw <= 35 ? ROUTINE : STORM;
    }
    return draw <= 5 ? CALM : draw <= 20 ? SINGLE : draw <= 25 ? OUTAGE : STORM;
  }
}
