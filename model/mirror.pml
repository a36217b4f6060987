/*
 * A log whose slots have two keys, in a bucket that may lose or damage objects.
 *
 * Node n owns epoch n. It may be fenced at any time, and any step may be put off for ever.
 *
 *   Commit. An owner PUTs an entry under both keys, if absent. It acknowledges it once it has seen
 *     both hold it, like all before it, and a roll call has then shown that it is not fenced.
 *   Replay. A slot counts if either key holds an entry. An empty key is filled from the other.
 *   Put back. An heir that has an entry in memory stores it again if both keys are empty. That is one more late PUT.
 *   Spare. An entry with a seal beside it is copied to a third key, which is read only before a recorded end.
 *   Seal. An epoch ends at the first slot in which both keys are taken and neither holds an entry.
 *   Record. A successor saves that end in the head before it serves, or tells the floor. A recorded end is final.
 *   Handover. An owner settles its entries, and records its own end in the swap that names its heir.
 *   Creation. Nothing is acknowledged or shown until the head says that the namespace exists. A new name is in cold.pml.
 *   Upgrade. The first owner uses one key until it has saved a head that says otherwise.
 *   Follower. It reads both keys, crosses any seal, and then holds what it found against the head.
 *
 * Checked: freshness and order, as in ownership.pml, and that after one loss no replay gives up.
 * Each BUG_* and WITNESS_* must fail.
 */
#ifndef NODES
#define NODES      3
#endif
#ifndef WRITES
#define WRITES     2
#endif
#ifndef LOSSES
#define LOSSES     1
#endif
#ifndef ROLL_CALL    /* Without it, the fence is wrong: a replaced owner still has a quorum. */
#define ROLL_CALL  1
#endif
#ifndef ONLY_SEALS   /* Whether the bucket loses nothing but seals. */
#define ONLY_SEALS 0
#endif
#ifndef HANDOVER
#define HANDOVER   0
#endif
#ifndef CREATION
#define CREATION   0
#endif
#ifndef UPGRADE
#define UPGRADE    0
#endif
#ifndef FOLLOWER     /* Nothing is then indexed or collected, which replicas.pml covers. */
#define FOLLOWER   0
#endif

#define BIT(n)        (1 << (n))
#define OLDEST(set)   ((set) & -(set))
#define SLOTS         (WRITES + 1)
#define START(epoch)  ((epoch) * SLOTS)
#define EPOCH_OF(at)  ((at) / SLOTS)
#define KEY(at, side) log[2 * (at) + (side)]
#define EMPTY         0
#define SEAL          128
#define DAMAGED       (SEAL + FOLLOWER)   /* To an owner it is a seal: it takes the key, and is no entry. */
#define UNKNOWN       255
#define IS_ENTRY(it)  ((it) != EMPTY && (it) < SEAL)

byte log[2 * NODES * SLOTS];
byte spared;                /* The writes that have a spare key. */

/* The head. Only the latest claimant's swaps succeed. */
byte epoch, position, indexed;
byte ends[NODES] = UNKNOWN;
bool exists = !CREATION;
byte mirrored_since = UPGRADE;

byte fenced;                /* Nodes before this one can answer no more. */
byte losses, issued, visible, acknowledged;
byte sent_to[WRITES];
byte single;                /* The writes that were sent under one key. */
byte stored[2];             /* The writes that their owner has seen under each key. */

typedef Node { bool serving; byte state, applied, next }
Node node[NODES];
#define my node[me]

hidden byte k;

active proctype detector() {
  do :: d_step { fenced <= epoch && fenced < NODES - 1 -> fenced++ } od
}

#ifdef BUG_MIRROR_UNCONDITIONAL
#define OVERWRITES (side == 1)
#else
#define OVERWRITES false
#endif
#define TARGET KEY(sent_to[n], side)

/* A PUT lands, or a resend of it does. The owner hears of it, or reads its own bytes back. */
active [2 * WRITES] proctype put() {
  byte n = (_pid - 1) / 2, side = (_pid - 1) % 2;
  do
  :: d_step { n < issued && !(side && (single & BIT(n))) && (TARGET == EMPTY || TARGET == BIT(n) || OVERWRITES) ->
       TARGET = BIT(n); stored[side] = stored[side] | BIT(n) }
  :: d_step { sent_to[n] < position && TARGET == BIT(n) -> TARGET = EMPTY }
#ifdef BUG_COLLECT_SEALS
  :: d_step { sent_to[n] < position && TARGET == SEAL -> TARGET = EMPTY }
#endif
  od
}

#ifdef BUG_ACK_ON_EITHER_KEY
#define IS_STORED ((stored[0] | stored[1]) & BIT(n))
#else
#define IS_STORED (stored[0] & (stored[1] | single) & BIT(n))
#endif
#ifdef BUG_ACK_OUT_OF_ORDER
#define IS_NEXT (sent_to[n] >= sender.applied)
#else
#define IS_NEXT (sent_to[n] == sender.applied)
#endif
#define SENDER EPOCH_OF(sent_to[n])
#define sender node[SENDER]
/* An entry with one key waits for a read of the roster, which no wrong fence can fool. */
#ifdef BUG_NO_ROLL_CALL
#define IS_PROVED true
#else
#define IS_PROVED (fenced <= SENDER || !(ROLL_CALL || (single & BIT(n))))
#endif
#ifdef BUG_ACK_BEFORE_CREATION
#define IS_CREATED true
#else
#define IS_CREATED exists
#endif

active [WRITES] proctype acknowledge() {
  byte n = _pid - 1 - 2 * WRITES;
  do
  :: d_step { IS_STORED && IS_NEXT && !exists && epoch == SENDER -> exists = true }
  :: d_step { IS_STORED && IS_NEXT && IS_PROVED && IS_CREATED ->
       sender.state = sender.state | BIT(n); sender.applied = sent_to[n] + 1;
       visible = visible | sender.state; acknowledged = acknowledged | BIT(n); assert(exists) }
  od
}

#ifdef BUG_HAND_OVER_UNSETTLED
#define IS_SETTLED true
#else
#define IS_SETTLED (my.applied == my.next)
#endif
#define heir node[me + 1]

active [NODES] proctype server() {
  byte me = _pid - 1 - 3 * WRITES;
  do
  :: d_step { my.serving && fenced <= me ->
       assert((visible & ~my.state) == 0);                                     /* Freshness. */
       assert(my.state == visible || OLDEST(my.state & ~visible) > visible);   /* Order. */
       assert(my.state == 0 || exists);                                        /* It is listed. */
       visible = my.state }
  :: d_step { my.serving && issued < WRITES && me < NODES - 1 ->
#ifndef BUG_MIRROR_BEFORE_HEAD
       single = single | (me < mirrored_since -> BIT(issued) : 0);
#endif
       sent_to[issued] = my.next; issued++; my.next++ }
  :: d_step { !FOLLOWER && my.serving && epoch == me && exists -> position = my.applied; indexed = my.state }
  :: d_step { my.serving && epoch == me && me < mirrored_since -> mirrored_since = me }
  /* Its seals are left out, as if both were lost. */
  :: d_step { HANDOVER && my.serving && epoch == me && me < NODES - 1 && IS_SETTLED ->
       ends[me] = my.applied; epoch++; my.serving = false;
       heir.state = my.state; heir.applied = START(epoch); heir.next = START(epoch); heir.serving = true }
  od
}

/* Two requests side by side take effect in either order, with anything in between. */
#define BOTH(first, second) if :: d_step { first; skip }; d_step { second; skip } :: d_step { second; skip }; d_step { first; skip } fi
#define HAS_KEY(side) (side == 0 || EPOCH_OF(my.applied) >= mirrored_since)

inline create(side, value) {
  if :: HAS_KEY(side) && KEY(my.applied, side) == EMPTY -> KEY(my.applied, side) = value :: else fi
}
inline read(side) { found[side] = (HAS_KEY(side) -> KEY(my.applied, side) : EMPTY) }
inline seal(side) {
#ifdef BUG_SEAL_ONE_KEY
  if :: side == 0 -> create(side, SEAL); read(side) :: else fi
#else
  create(side, SEAL); read(side)
#endif
}
inline repair(side) {
#ifdef BUG_REPAIR_OVER_A_SEAL
  if :: !IS_ENTRY(found[side]) -> KEY(my.applied, side) = found[1 - side] :: else fi
#elif defined(BUG_NO_REPAIR)
  skip
#else
  if :: found[side] == EMPTY -> create(side, found[1 - side]) :: else fi
#endif
}
inline spare(side) {
#ifndef BUG_NO_SPARE
  if :: !IS_ENTRY(found[side]) && KEY(my.applied, side) >= SEAL -> spared = spared | found[1 - side] :: else fi;
#endif
  skip
}

#define HAS_ENTRY (IS_ENTRY(found[0]) || IS_ENTRY(found[1]))
#define THE_ENTRY found[(IS_ENTRY(found[0]) -> 0 : 1)]
#define IS_TAKEN  (found[0] >= SEAL || found[1] >= SEAL)
#define FORGET    found[0] = 0; found[1] = 0
#ifdef BUG_SEAL_BEATS_ENTRY
#define COUNTS (HAS_ENTRY && !IS_TAKEN)
#elif defined(BUG_COUNT_ONLY_PAIRS)
#define COUNTS (IS_ENTRY(found[0]) && IS_ENTRY(found[1]))
#else
#define COUNTS HAS_ENTRY
#endif
#define RECORDED_END end_of[EPOCH_OF(my.applied)]

active [NODES] proctype takeover() {
  byte me = _pid - 1 - 3 * WRITES - NODES;
  byte found[2], end_of[NODES];

  d_step { me == 0 || (fenced >= me && epoch == me - 1 && (node[0].serving || epoch > 0)) ->   /* Claim. */
    epoch = me; my.state = indexed; my.applied = position;
    for (k : 0 .. NODES - 1) { end_of[k] = ends[k] }; skip };

  do
  :: my.applied == START(me) -> break
  :: d_step { my.applied < START(me) && my.applied == RECORDED_END -> my.applied = START(EPOCH_OF(my.applied) + 1) }
  :: my.applied < START(me) && my.applied != RECORDED_END ->
     BOTH(read(0), read(1));
     if
     :: !COUNTS && RECORDED_END == UNKNOWN ->
#ifdef BUG_RECORD_BESIDE_SEALS
        d_step { if :: epoch == me -> ends[EPOCH_OF(my.applied)] = my.applied :: else fi; skip };
#endif
        BOTH(seal(0), seal(1))
     :: else
     fi;
     if
     :: d_step { COUNTS ->
#ifdef WITNESS_REPAIR   /* An acknowledged entry is served from its one remaining key. */
          assert(!(found[0] == EMPTY && (acknowledged & found[1]) && losses > 0 && epoch == me));
#endif
          repair(0); repair(1); spare(0); spare(1);
          my.state = my.state | THE_ENTRY; my.applied++; FORGET }
     :: d_step { !COUNTS && RECORDED_END == UNKNOWN -> RECORDED_END = my.applied; FORGET }
     :: d_step { !COUNTS && RECORDED_END != UNKNOWN -> FORGET;
          for (k : 0 .. WRITES - 1) { found[0] = found[0] | (sent_to[k] == my.applied -> spared & BIT(k) : 0) };
          assert(found[0] != EMPTY || LOSSES > 1 || epoch != me) };   /* Otherwise damage is reported. */
        d_step { found[0] != EMPTY -> my.state = my.state | found[0]; my.applied++; FORGET }
     fi
  od;

#ifdef BUG_FLOOR_BEFORE_RECORDING   /* What a floor mentions binds every successor, as what was shown does. */
  visible = visible | my.state;
#endif
  skip;
  d_step { epoch == me ->   /* Record. */
#ifndef BUG_SERVE_BEFORE_RECORDING
    for (k : 0 .. NODES - 1) { ends[k] = end_of[k] };
#endif
#ifndef BUG_TAKEOVER_SKIPS_CREATION
    exists = exists || my.state != 0;
#endif
    my.next = my.applied; my.serving = true };
  false
}

/* The loss of an entry with one key is damage, which its floor reports. */
#define MAY_HARM(it) (IS_ENTRY(it) && !ONLY_SEALS && !((it) & single))

active proctype bucket() {
  byte key;
  do
  :: atomic { losses < LOSSES ->
       do :: key < 2 * NODES * SLOTS - 1 -> key++ :: break od;
       if
       :: log[key] == SEAL || MAY_HARM(log[key]) -> log[key] = EMPTY; losses++
       :: MAY_HARM(log[key]) -> log[key] = DAMAGED; losses++
       :: else
       fi;
       key = 0 }
  od
}

#if FOLLOWER
#ifdef BUG_PROBE_IGNORES_MIRROR
#define PEEK(side) found[side] = KEY(at, 0)
#else
#define PEEK(side) found[side] = KEY(at, side)
#endif

/* It answers one query. What it reads before that comes stands for the findings of earlier probes. */
active proctype follower() {
  byte at, in_doubt, found[2], left_at[NODES], owed = UNKNOWN, newest;
  bool agrees = true;
  do
  :: d_step { owed == UNKNOWN -> owed = visible; newest = (node[epoch].serving -> epoch : 0) }
  :: d_step { at == ends[EPOCH_OF(at)] -> left_at[EPOCH_OF(at)] = at; at = START(EPOCH_OF(at) + 1) }
  :: BOTH(PEEK(0), PEEK(1));
     if
     :: d_step { HAS_ENTRY -> in_doubt = in_doubt | THE_ENTRY; at++; FORGET }
     :: d_step { !HAS_ENTRY && (found[0] == SEAL || found[1] == SEAL) ->
          left_at[EPOCH_OF(at)] = at; at = START(EPOCH_OF(at) + 1); FORGET }
     :: found[0] == EMPTY && found[1] == EMPTY && owed != UNKNOWN -> break
     fi
  od;

  skip;
  d_step {
#ifndef BUG_FOLLOWER_TRUSTS_ONE_SEAL
    for (k : 0 .. EPOCH_OF(at)) {
      agrees = agrees && (ends[k] == UNKNOWN || (k < EPOCH_OF(at) -> left_at[k] == ends[k] : at < ends[k]))
    };
#endif
    if
    :: agrees ->
       assert((owed & ~in_doubt) == 0);
       /* Catching up with an owner applies just what that inherited. */
       for (k : 0 .. WRITES - 1) {
         assert(at < START(newest) || k >= issued || sent_to[k] >= START(newest) || !((in_doubt ^ node[newest].state) & BIT(k)))
       };
#ifdef WITNESS_PROBE
       assert(!(owed != 0 && losses > 0 && EPOCH_OF(at) > 0))
#endif
    :: else
    fi; skip }
}
#endif
