/*
 * One node's sponsors, with what sponsors.pml leaves out: a roster that goes back, and evidence that is wrong.
 * The property is the same: a proof for a query succeeds only if nobody had taken the node for fenced
 * when that query came. There are three peers, and the quorum is two.
 *
 *   ROLLBACK        Once, an older roster is put back, which its floor does not expose.
 *   FLOOR_TOO       The floor is put back as well.
 *   WRONG_EVIDENCE  The node is taken to have ended, though it runs.
 *   FROZEN          The processes whose clocks may stand still: a mask in which bit 3 is the node.
 *   MACHINE         Those on the node's machine, likewise.
 *   OLD_ROSTER      After the takeover, the node reads the roster and the floor that it last knew: they
 *                   are put back, or it wakes on a copy.
 *
 * Each BUG_* drops one rule, and must break the property.
 */
#ifndef FROZEN
#define FROZEN 15
#endif
#ifndef MACHINE
#define MACHINE 8
#endif
#ifndef CHOICES
#define CHOICES 1   /* How often the node proposes other sponsors. At most two. */
#endif
#define PEERS    3
#define BIT(n)   (1 << (n))
#define NODE     BIT(PEERS)
#define SIZE(it) (((it) & 1) + ((it) >> 1 & 1) + ((it) >> 2 & 1))

bool is_member = true;
byte revision, floor, record[CHOICES + 1];          /* The sponsors in each revision. */
byte proposed, number[CHOICES], choice[CHOICES];    /* Swaps, which may land at any time or never. */
byte my_revision, counted;                          /* The node. */
byte refusing, backers;                             /* The peers. */
bool has_waited, is_fenced, has_come, came_too_late;

/* After the wait, a process whose clock runs has seen the eviction, or is no longer fit: see outage.pml. */
#define FIT(who) (!has_waited || (FROZEN & (who)))

#ifdef BUG_ROLL_CALL_WITHIN_MACHINE
#define MAY_CALL true
#else
#define MAY_CALL (SIZE(counted & MACHINE) < 2)
#endif
#ifdef OLD_ROSTER
#define IS_LISTED (is_member || is_fenced)
#else
#define IS_LISTED is_member
#endif

active proctype query() { d_step { has_come = true; came_too_late = is_fenced } }

active proctype node() {
  byte set;
  atomic { select (set : 0 .. 7); is_member; record[0] = set; counted = set; set = 0 };
  do
  :: atomic { proposed < CHOICES ->
       select (set : 0 .. 7);
       number[proposed] = my_revision + 1; choice[proposed] = set; proposed++;
       counted = counted & set; set = 0 }
  :: d_step { has_come && FIT(NODE) && MAY_CALL && SIZE(counted & backers) >= 2 -> assert(!came_too_late) }
  :: d_step { has_come && IS_LISTED -> assert(!came_too_late) }
  od
}

/* A read of the roster, whose reply may be slow. A new record counts only once the floor has reached it. */
active proctype reader() {
  byte seen, set;
  do
#ifdef BUG_COUNT_BEFORE_FLOOR
  :: d_step { is_member -> seen = revision; set = record[revision] };
#else
  :: d_step { is_member && floor >= revision -> seen = revision; set = record[revision] };
#endif
     d_step {
       if :: seen > my_revision -> my_revision = seen; counted = set :: else fi;
       seen = 0; set = 0 }
  od
}

#define LANDS(n) d_step { is_member && number[n] == revision + 1 -> revision++; record[revision] = choice[n]; number[n] = 0; choice[n] = 0 }

active proctype bucket() { do :: LANDS(0) :: LANDS(CHOICES - 1) :: d_step { floor < revision -> floor = revision } od }

#ifdef ROLLBACK
active proctype restore() {
#ifdef FLOOR_TOO
  d_step { is_member && revision > 0 -> revision--; floor = revision }
#else
  d_step { is_member && revision > floor -> revision-- }
#endif
}
#endif

#define PEER(n) :: d_step { has_come && FIT(BIT(n)) && !(refusing & BIT(n)) -> backers = backers | BIT(n) } \
                :: d_step { refusing = refusing | BIT(n) }

active proctype peers() { do PEER(0) PEER(1) PEER(2) od }

/* A process that need not have seen any earlier roster. */
active proctype claimant() {
  is_member = false;
  if
  :: d_step { SIZE(record[revision] & ~refusing) < 2 -> is_fenced = true }
#if defined(BUG_EVIDENCE_AT_ONCE)
  :: is_fenced = true
#elif defined(WRONG_EVIDENCE)
  :: has_waited = true; is_fenced = true
#endif
  fi
}
