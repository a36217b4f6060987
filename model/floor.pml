/*
 * A namespace's floor, in a bucket that loses both keys of a slot. So a slot is one object here.
 *
 * There is an owner and its successor, and any step may be put off for ever.
 *
 *   Commit. The owner stores an entry, has a proof, and then raises the floor and checks the store side by
 *     side. It acknowledges nothing on a floor that has a later claim.
 *   Claim. The successor reads the floor, perhaps before the fence, and reports a log that ends sooner.
 *   First floor. It reports a floor that has since gone beyond the end that it found, and does not raise that.
 *
 * Checked: a successor that has saved its floor has every acknowledged entry, and nobody reports a loss unless
 * an entry is lost. Each BUG_* and WITNESS_* must fail.
 *
 *   COPY       The owner's endpoint may come to lead to an older copy of the bucket.
 *   FLOOR_TOO  The floor may go back.
 */
#ifndef WRITES
#define WRITES 3
#endif
#ifndef LOSSES
#define LOSSES 3
#endif
#define EMPTY      0
#define ENTRY      1
#define SEAL       2
#define NEXT_EPOCH (WRITES + 1)

byte log[WRITES + 1];
byte floor;                     /* How far the log was stored. */
bool floor_has_later_claim;
byte recorded_end = NEXT_EPOCH;
byte stored, acknowledged;      /* The owner's, each without a gap. */
bool is_fenced, is_on_copy, has_lost_entry;

#define REPORT assert(has_lost_entry)

inline raise() {
  d_step {
    is_overtaken = floor_has_later_claim && !is_on_copy;
    floor = (floor <= n && !is_on_copy -> n + 1 : floor) }
}

active [WRITES] proctype commit() {
  byte n = _pid;
  bool is_overtaken;
#ifdef BUG_FLOOR_BESIDE_PUTS
  raise();
#endif
#ifdef BUG_CHECK_BESIDE_PUTS
  !is_on_copy;
#define IS_CHECKED true
#else
#define IS_CHECKED !is_on_copy
#endif
  if :: is_on_copy :: d_step { !is_on_copy && log[n] == EMPTY -> log[n] = ENTRY } fi;
#ifndef BUG_FLOOR_BEYOND_A_GAP
  d_step { stored == n -> stored++ };
#endif
#ifdef BUG_FLOOR_BEFORE_PROOF
  raise();
#endif
  !is_fenced;
#ifdef BUG_ACK_BEFORE_FLOOR
  IS_CHECKED;
#else
  if :: raise(); IS_CHECKED :: IS_CHECKED; raise() fi;
#endif
#ifndef BUG_ACK_ON_SUCCESSORS_FLOOR
  !is_overtaken;
#endif
  d_step { acknowledged == n -> acknowledged++; assert(!floor_has_later_claim || acknowledged <= recorded_end) }
}

#ifdef BUG_RAISE_OVER_A_LOSS
#define SHOWS_LOSS false
#else
#define SHOWS_LOSS (floor > at)
#endif

active proctype successor() {
  byte seen, at;
  seen = floor;
  is_fenced = true;
  do
  :: d_step { log[at] == ENTRY -> at++ }
  :: atomic { log[at] == EMPTY -> log[at] = SEAL }; break
  od;
  if :: at < seen -> REPORT; false :: else fi;
  recorded_end = at;
#ifdef WITNESS_STALE_BEFORE_FIRST_FLOOR   /* Queries do not wait for that. */
  assert(acknowledged <= at);
#endif
  if
  :: SHOWS_LOSS -> REPORT; false
  :: d_step { !SHOWS_LOSS -> floor_has_later_claim = true; assert(acknowledged <= at) }
  fi;
  floor = NEXT_EPOCH
}

/* Whoever reads the head later holds its recorded end against the floor. */
active proctype reader() { floor > recorded_end && floor < NEXT_EPOCH -> REPORT }

active proctype bucket() {
  byte slot, losses;
  do
  :: atomic { losses < LOSSES ->
       select (slot : 0 .. WRITES);
       has_lost_entry = has_lost_entry || log[slot] == ENTRY; log[slot] = EMPTY; losses++; slot = 0 }
#ifdef COPY
  :: is_on_copy = true
#endif
#ifdef FLOOR_TOO
  :: floor = 0
#endif
  od
}
