/*
 * Roll calls while processes cannot read the roster. sponsors.pml shows that a roll call needs no bucket as long as
 * every fence is true. This model is about the fences that rely on a cut-off process falling silent, so it has time.
 * The property is the same: a proof succeeds only if nobody had taken the node for fenced when its query came.
 *
 * Process 0 is the node. Processes 1 to 3 are its sponsors, with a quorum of two. Time is counted in periods,
 * each as long as it takes a roster to become overdue. Every read of the roster that showed the node was sent
 * before period 0, in which the node and any of its sponsors are evicted, or else nobody is.
 *
 *   MEMBERS         How many processes the roster lists.
 *   MAX_DEAF        How many of them may never read the roster again.
 *   MAX_FROZEN      How many of those may have clocks that stand still.
 *   WRONG_EVIDENCE  Evicted processes are taken to have ended, though they run.
 *   PRESUMED        The same, by `--presume-dead-after`, which every member knows of.
 *   LONE            The node is its own sponsor.
 *   OLD_ROSTER      Once the node is fenced, the roster and its floor are put back.
 *
 * Each BUG_* drops one rule, and each WITNESS_* shows that the search reaches a case. Both must fail.
 */
#ifndef MEMBERS
#define MEMBERS 6
#endif
#ifndef MAX_DEAF
#define MAX_DEAF MEMBERS
#endif
#ifndef MAX_FROZEN
#define MAX_FROZEN 0
#endif

#define BIT(n)   (1 << (n))
#define ALL      (BIT(MEMBERS) - 1)
#define NODE     1
#define SIZE(it) (((it) & 1) + ((it) >> 1 & 1) + ((it) >> 2 & 1) + ((it) >> 3 & 1) + ((it) >> 4 & 1) + ((it) >> 5 & 1))
#ifdef LONE
#define SPONSORS NODE
#define QUORUM   1
#else
#define SPONSORS 14
#define QUORUM   2
#endif

#ifdef BUG_EVIDENCE_AFTER_ONE_PERIOD
#define EVIDENCE_COUNTS 1
#else
#define EVIDENCE_COUNTS 2
#endif
#define PRESUMED_AFTER 4

byte period, deaf, frozen, evicted;
byte aware;                  /* Those whose roster shows the evictions. */
byte refusing;               /* Those that know of the node's, by their roster or from a peer. */
byte backed, backed_before;  /* Those whom a majority has backed, when asked in this period and in the last. */
byte backers, struck;        /* The sponsors that have said yes to the query, and those that the claimant has struck. */
byte has_old_roster;         /* Those that have just read the roster that was put back. */
bool is_fenced, has_come, came_too_late;

/* To a clock that stands still, the last read stays recent. */
#define IS_RECENT(it) (period == 0 || ((frozen | has_old_roster) & (it)))
#if defined(PRESUMED) && !defined(BUG_NO_LIMIT_ON_AGE)
#define IS_YOUNG_ENOUGH (period < PRESUMED_AFTER / 2)
#else
#define IS_YOUNG_ENOUGH true
#endif
#ifdef BUG_NO_MAJORITY
#define IS_BACKED(it) true
#else
#define IS_BACKED(it) ((backed | backed_before) & (it))
#endif
#if defined(LONE) && !defined(BUG_LONE_VOUCHES_WHILE_OVERDUE)
#define IS_FIT(it) IS_RECENT(it)
#else
#define IS_FIT(it) (!(aware & evicted & (it)) && (IS_RECENT(it) || IS_YOUNG_ENOUGH && IS_BACKED(it)))
#endif
#ifdef BUG_HALF_IS_ENOUGH
#define IS_MAJORITY(set) (2 * SIZE(set) >= MEMBERS)
#else
#define IS_MAJORITY(set) (2 * SIZE(set) > MEMBERS)
#endif

#define KIND(n) ((deaf >> n & 1) + 2 * (frozen >> n & 1) + 4 * (evicted >> n & 1))

inline pass() { assert(!came_too_late) }

/* A canvass that only members who know nothing answer is at its worst at the start of a period. Any other brings news. */
#define UNOPPOSED(it) (IS_MAJORITY(ALL & ~aware | it) -> it : 0)
#define CANVASS(it) \
  :: d_step { aware && (MAY_BACK_EVICTED || !(evicted & it)) -> backed = backed | it; refusing = refusing | NEWS(it) }
#ifdef BUG_PEER_BACKS_THOUGH_IT_KNOWS
#define MAY_BACK_EVICTED true
#else
#define MAY_BACK_EVICTED false
#endif
#ifdef BUG_CANVASS_BRINGS_NO_NEWS
#define NEWS(it) 0
#else
#define NEWS(it) (it & ~NODE)
#endif

/* Its yes, and its word to the claimant, which it gives even if it is deaf and evicted. */
#define SPONSOR(it) \
  :: d_step { (SPONSORS & it) && has_come && IS_FIT(it) && !(refusing & it) -> backers = backers | it } \
  :: d_step { (SPONSORS & it) && evicted -> refusing = refusing | WORD(it); struck = struck | it } \
  :: d_step { (SPONSORS & evicted & it) && EVIDENCE -> struck = struck | it }
#ifdef BUG_LONE_IGNORES_ITS_WORD
#define WORD(it) (it & ~NODE)
#else
#define WORD(it) it
#endif
#if defined(PRESUMED)
#define EVIDENCE (period >= PRESUMED_AFTER)
#elif defined(WRONG_EVIDENCE)
#define EVIDENCE (period >= EVIDENCE_COUNTS)
#else
#define EVIDENCE false
#endif

active proctype cluster() {
  atomic {
    select (deaf : 0 .. ALL); select (frozen : 0 .. 15); select (evicted : 0 .. 15);
    SIZE(deaf) <= MAX_DEAF && SIZE(frozen) <= MAX_FROZEN && (frozen & ~deaf) == 0;
    (evicted == 0 || (evicted & NODE)) && (evicted & ~ALL) == 0;
    /* The sponsors are alike, and so are the other two. */
    KIND(1) >= KIND(2) && KIND(2) >= KIND(3) && KIND(4) >= KIND(5);
    backed = 15 };
  do
  CANVASS(1) CANVASS(2) CANVASS(4) CANVASS(8)
  SPONSOR(1) SPONSOR(2) SPONSOR(4) SPONSOR(8)
  /* Whoever is not deaf has read the roster by the end of a period. To read it sooner would only silence more. */
  :: d_step { period < PRESUMED_AFTER ->
       period++;
       if :: evicted -> aware = aware | ALL & ~deaf; refusing = refusing | aware :: else fi;
#ifdef BUG_BACKING_NEVER_EXPIRES
       backed_before = backed_before | backed;
#else
       backed_before = backed;
#endif
       backed = UNOPPOSED(1) | UNOPPOSED(2) | UNOPPOSED(4) | UNOPPOSED(8) }
  :: d_step { evicted && (SIZE(SPONSORS & ~struck) < QUORUM || EVIDENCE) -> is_fenced = true }
  :: d_step { !has_come -> has_come = true; came_too_late = is_fenced }
  /* A roll call is a proof by itself, with no look at the head. */
  :: d_step { has_come && IS_FIT(NODE) && SIZE(backers) >= QUORUM ->
#ifdef WITNESS_ANSWER_IN_OUTAGE
       assert(deaf != ALL || period < PRESUMED_AFTER);
#endif
       pass() }
#ifdef BUG_ANSWER_FROM_CACHE   /* A node whose roster is overdue asks nobody. */
  :: d_step { has_come && !IS_RECENT(NODE) && !(aware & NODE) -> pass() }
#endif
#ifdef OLD_ROSTER
  :: d_step { is_fenced -> has_old_roster = deaf }
  /* A read of the roster is a proof only once the head, which a successor has claimed, has been read too. */
#ifdef BUG_NO_LOOK_AT_HEAD
  :: d_step { has_come && (has_old_roster & NODE) -> pass() }
#endif
#endif
  od
}
