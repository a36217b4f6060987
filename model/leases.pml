/*
 * Nodes with different leases. ownership.pml gives all nodes one lease, and clocks that keep running.
 *
 * Here one owner has a lease, and joins a cluster whose roster has a shorter one. Its clock may stand
 * still. It is replaced, by a takeover or a handover, and the roster's lease is shortened again.
 *
 * Two properties are checked:
 *   - While its clock keeps running, the owner gives no answer after its successor has begun.
 *   - Whatever its clock does, it gives none to a query that a node without a lease sent after that.
 *
 * Each BUG_* drops one rule, and each WITNESS_* shows that the search reaches a case. Both must fail.
 */

#define LEASE        2    /* The owner's, in ticks. */
#define MAX_VERSION  5

mtype = { outside, member, evicted };

/* ---- The roster ---- */
mtype owner = outside;
byte version;
byte rosters_lease = 1;

/* ---- Countdowns. The first two are by the owner's clock. ---- */
byte proof, overlap, successor_waits, shortener_waits;

bool has_stood_still;
bool is_handing_over;
bool is_replaced;         /* The successor has acknowledged a write. */
byte successors_view = 1; /* The lease in the last roster that the successor read. */

#define COUNT_DOWN(it) it = (it > 0 -> it - 1 : 0)

active proctype clock() {
  do
  :: d_step { COUNT_DOWN(successor_waits); COUNT_DOWN(shortener_waits); COUNT_DOWN(proof); COUNT_DOWN(overlap) }
  :: d_step { COUNT_DOWN(successor_waits); COUNT_DOWN(shortener_waits); has_stood_still = true }
  od
}

active proctype membership() {
  d_step {
    owner = member; version++;
#ifndef BUG_ADMIT_WITHOUT_RAISING
    rosters_lease = LEASE
#endif
  };
  d_step { owner = evicted; version++ }
}

/* The oldest member knows one version for a quarantine, and then changes that very version. */
active proctype shortener() {
  byte seen, needed;
  do
  :: d_step {
       version < MAX_VERSION -> seen = version;
#ifdef BUG_SHORTEN_UNDER_A_MEMBER
       needed = 0;
#else
       needed = (owner == member -> LEASE : 0);
#endif
#ifndef BUG_SHORTEN_AT_ONCE
       shortener_waits = rosters_lease
#endif
     };
     shortener_waits == 0;
     if
#ifdef BUG_SHORTEN_A_LATER_VERSION
     :: d_step { owner != member && needed < rosters_lease -> rosters_lease = needed; version++ }
#else
     :: d_step { version == seen && needed < rosters_lease -> rosters_lease = needed; version++ }
#endif
     :: skip
     fi
  od
}

#ifdef BUG_PREPARE_ON_OLD_ROSTER
#define MAY_PREPARE true
#else
#define MAY_PREPARE (successors_view >= LEASE)
#endif

active proctype successor() {
  do
  :: successors_view = rosters_lease
  :: d_step { owner == evicted -> successor_waits = rosters_lease }; break
  /* The owner's word is lost, so the successor waits a quarantine from when it reads the head. */
  :: d_step { owner != outside && MAY_PREPARE -> is_handing_over = true; overlap = LEASE };
     if :: successors_view = rosters_lease :: skip fi;
     successor_waits = successors_view; break
  od;
  atomic { successor_waits == 0 -> is_replaced = true }
}

#define HAS_LEASE (proof > 0 && (!is_handing_over || overlap > 0))

active proctype owner_with_its_own_clients() {
  do
  :: d_step { owner == member -> proof = LEASE }
  :: d_step {
       HAS_LEASE -> assert(!is_replaced || has_stood_still);
#ifdef WITNESS_STALE_AFTER_STANDING_STILL
       assert(!is_replaced)
#endif
     }
  od
}

/* A query from a node without a lease. The owner refuses in an overlap, and else reads the roster. */
active proctype query_without_lease() {
  bool came_too_late;
#ifdef BUG_PASS_ON_OVERLAP
  came_too_late = is_replaced;
#else
  d_step { !is_handing_over -> came_too_late = is_replaced };
#endif
#ifndef BUG_PASS_ON_LEASE
  owner == member;
#endif
  d_step { HAS_LEASE -> assert(!came_too_late) }
}
