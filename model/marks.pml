/*
 * A commit in one round trip, together with the sponsors that it rests on: roll calls that need no bucket, a lone
 * node, changes of sponsors, evidence of an end, and a claim that may come long after the fence.
 *
 * There is no clock, and any step may be put off for ever. So any process may be cut off from the bucket, and
 * go on saying yes, for as long as it knows of no eviction. The bucket loses both keys of a slot, so that is one object here.
 *
 *   Commit. The owner stores an entry beside a check of the store. It acknowledges that once a quorum of the sponsors
 *     that count holds its mark, or after any other proof, once the floor has it.
 *   Holders. One raises the floor to its mark, unless the head has been claimed. Only then is it struck in the roster.
 *   Words. A sponsor hands its mark over with its word. Evidence counts once the live sponsors have given theirs.
 *   Changes. The owner names other sponsors once a quorum of those, or the floor, has what it has acknowledged.
 *   Claim. It records the mark that the claimant holds, and the floor is read again beside it.
 *
 * Checked: a successor that serves has every entry that was acknowledged on a mark. It lacks another only if the floor
 * shows that, as in floor.pml. Nobody reports a loss unless an entry is lost.
 * Each BUG_* and WITNESS_* must fail.
 *
 *   DEATHS    How many sponsors may die with their marks. The owner and the claimant always may.
 *   ANY       Proposals may have a quorum of one, or name the node itself.
 *   FOLLOWER  A follower probes in place of the claimant.
 *   COPY      Nothing is lost, but the endpoint comes to lead to an old copy: between writes, or with COPY=2 amid one.
 */
#ifndef WRITES
#define WRITES 1
#endif
#ifndef PEERS
#define PEERS 3
#endif
#ifndef CHOICES
#define CHOICES 0     /* Or one. sponsors.pml has proposals that overlap. */
#endif
#ifndef DEATHS
#define DEATHS 1
#endif
#ifndef COPY
#define COPY 0
#endif
#ifndef ANY
#define ANY 0
#endif

#define EMPTY    0
#define ENTRY    1
#define SEAL     2
#define NONE     255
#define BIT(n)   (1 << (n))
#define SIZE(it) (((it) & 1) + ((it) >> 1 & 1) + ((it) >> 2 & 1) + ((it) >> 3 & 1) + ((it) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SELF     BIT(PEERS)

/* ---- The bucket. A floor or a mark says how far the log goes. ---- */
byte log[WRITES + 1], floor, raising, recorded_end = NONE;
bool is_claimed, has_lost_entry;

/* ---- The roster, and the one proposal that may yet land in it ---- */
bool is_member = true;
byte named = 7, quorum = 2;
byte nominees, their_quorum;

/* ---- The owner ---- */
byte counted = 7, my_quorum = 2;
byte stored, proved, saved, acknowledged, told[4];
byte marked;          /* How much of that rests on marks. */
bool has_ended, is_on_copy;

/* ---- The peers. Each has the mark that it was last told. ---- */
byte refusing, dead;

/* ---- What the claimant knows beyond the roster ---- */
byte struck, handed;

#define HOLDERS(end) ((told[0] >= (end)) | (told[1] >= (end)) << 1 | (told[2] >= (end)) << 2 | (told[3] >= (end)) << 3)
#define HAS_QUORUM(end) (SIZE(HOLDERS(end) & counted) >= my_quorum)
#define REPORT assert(has_lost_entry || is_on_copy)

inline acknowledge() { acknowledged++; marked = acknowledged; assert(recorded_end == NONE || acknowledged <= recorded_end) }

active proctype commits() {
  bool is_checked;
  do
#if COPY
  :: d_step { stored < WRITES && stored == acknowledged && !is_on_copy -> is_checked = true }
#endif
#if COPY == 1
  :: d_step { stored == acknowledged && !is_checked -> is_on_copy = true }
#elif COPY == 2
  :: is_on_copy = true
#endif
#ifdef BUG_NO_CHECK
  :: d_step { stored < WRITES && is_on_copy -> stored++ }
#else
  :: d_step { stored < WRITES && is_on_copy && is_checked -> stored++; is_checked = false }
#endif
  :: d_step { stored < WRITES && !is_on_copy && log[stored] == EMPTY -> log[stored] = ENTRY; stored++; is_checked = false }
  /* A roll call, a read of the roster, or its own yes. */
  :: d_step { !has_ended && proved < stored && (HAS_QUORUM(proved + 1) || is_member || counted & SELF && my_quorum == 1) -> proved++ }
#ifdef BUG_ANY_PROOF_WILL_DO
  :: d_step { !has_ended && acknowledged < proved -> acknowledge() }
#elif defined(BUG_ONE_HOLDER)
  :: d_step { !has_ended && acknowledged < proved && HOLDERS(acknowledged + 1) & counted -> acknowledge() }
#else
  :: d_step { !has_ended && acknowledged < proved && HAS_QUORUM(acknowledged + 1) -> acknowledge() }
#endif
  :: d_step { acknowledged < saved && recorded_end == NONE && !is_on_copy -> acknowledged++ }
  :: d_step { saved < proved && recorded_end == NONE -> floor = (is_on_copy -> floor : MAX(floor, proved)); saved = proved }
  :: d_step { !is_claimed -> has_ended = true }
  /* It records its own end, which drops its record. */
#ifdef BUG_OWNER_ENDS_AHEAD_OF_FLOOR
  :: d_step { has_ended && !is_member -> named = 0 }
#else
  :: d_step { has_ended && !is_member && saved >= acknowledged -> named = 0; struck = 0 }
#endif
  :: is_member = false
  od
}

active [CHOICES] proctype change() {
  atomic { !has_ended ->
    select (nominees : 0 .. (ANY -> 2 * SELF - 1 : SELF - 1)); select (their_quorum : 2 - ANY .. 2);
    counted = counted & nominees; my_quorum = MAX(my_quorum, their_quorum) };
#ifndef BUG_NAME_UNTOLD_SPONSORS
  saved >= acknowledged || SIZE(HOLDERS(acknowledged) & nominees) >= their_quorum;
#endif
  d_step { is_member && !(nominees & refusing) -> named = nominees; quorum = their_quorum };
  d_step { counted = nominees; my_quorum = their_quorum }
}

/* A holder reads the head, and its swap of the floor lands at any later time. */
#ifdef BUG_RAISE_AFTER_CLAIM
#define MAY_RAISE(mark) ((mark) > MAX(floor, raising))
#else
#define MAY_RAISE(mark) ((mark) > MAX(floor, raising) && !is_claimed)
#endif
/* It forgets its mark as soon as it may. */
#define UNSETTLED(mark) ((mark) > MAX(floor, saved) && !is_claimed -> (mark) : 0)

#define P  (_pid - 1 - CHOICES)
#define ME BIT(P)
active [PEERS] proctype peer() {
  do
  /* Its yes. It need not be a sponsor, nor reach the bucket. */
  :: d_step { !(refusing & ME) && told[P] < stored -> told[P] = stored }
  :: d_step { !is_claimed && SIZE(dead) < DEATHS -> dead = dead | ME; refusing = refusing | ME }
  :: d_step { !(dead & ME) && MAY_RAISE(told[P]) -> raising = told[P] }
  /* It hears of the node's eviction or its own, or stops. It then records its strike or its end. */
#ifdef BUG_STRUCK_AHEAD_OF_FLOOR
  :: d_step { !is_claimed && named & ~dead & ME ->
#else
  :: d_step { !is_claimed && named & ~dead & ME && UNSETTLED(told[P]) == 0 ->
#endif
       refusing = refusing | ME; named = named & ~ME; struck = struck & ~ME }
#ifndef FOLLOWER
  :: d_step { !is_claimed && !is_member && named & ~dead & ME -> refusing = refusing | ME; struck = struck | ME;
#ifndef BUG_WORD_WITHOUT_MARKS
       handed = MAX(handed, UNSETTLED(told[P]))
#endif
     }
#endif
  od
}

#ifdef BUG_EVIDENCE_BEFORE_WORDS
#define HAS_ASKED true
#else
#define HAS_ASKED ((named & ~SELF & ~dead & ~struck) == 0)
#endif

#ifndef FOLLOWER
/* What the claimant's process does for all of the node's namespaces, whether or not it ever claims this one. */
active proctype fencing() {
  do
  :: d_step { !is_member && HAS_ASKED -> struck = struck | named & dead }
  :: d_step { !is_member && HAS_ASKED && has_ended -> struck = named }
  :: d_step { MAY_RAISE(handed) -> raising = handed }
#ifdef BUG_STRIKE_OTHERS_AHEAD_OF_FLOOR
  :: d_step { named = named & ~struck; struck = 0 }
#else
  :: d_step { UNSETTLED(handed) == 0 -> named = named & ~struck; struck = 0 }
#endif
  /* It dies, and the claim is left to a process that knows only the roster. */
  :: d_step { !is_claimed -> struck = 0; handed = 0 }
  od
}

active proctype claimant() {
  byte seen, at;
#ifdef BUG_FLOOR_READ_ONCE
  seen = floor;
#endif
  d_step { !is_member && SIZE(named & ~struck) < quorum ->
#ifdef WITNESS_LAZY_CLAIM   /* Nobody is asked, and only a sponsor has raised the floor. */
    assert(struck != 0 || floor <= saved || acknowledged == 0);
#endif
#ifndef BUG_CLAIM_IGNORES_MARK
    seen = MAX(seen, UNSETTLED(handed));
#endif
    skip };
  d_step { is_claimed = true; named = 0; refusing = refusing | dead; dead = 0; struck = 0; handed = 0 };
#ifndef BUG_FLOOR_READ_ONCE
  seen = MAX(seen, floor);
#endif
  do
  :: d_step { log[at] == ENTRY -> at++ }
  :: atomic { log[at] == EMPTY -> log[at] = SEAL }; break
  od;
  if
  :: at < seen ->
#ifdef WITNESS_LOSS_SHOWN_BY_MARK
     assert(floor > 0 || acknowledged == 0);
#endif
     REPORT
  :: else -> d_step { recorded_end = at; assert(marked <= at && (acknowledged <= at || floor > at)) }
  fi
}
#else
/* Its reads go side by side. It hears from as many sponsors as a fence needs, and they remember settled marks. */
active proctype follower() {
  byte before, unasked, needed, seen, at;
  bool has_floor;
  d_step { before = acknowledged; unasked = named; needed = quorum };
  do
  :: d_step { !has_floor -> seen = MAX(seen, floor); has_floor = true }
#ifndef BUG_PROBE_ASKS_NOBODY
  :: d_step { unasked & ~dead & 1 -> seen = MAX(seen, told[0]); unasked = unasked & ~1 }
  :: d_step { unasked & ~dead & 2 -> seen = MAX(seen, told[1]); unasked = unasked & ~2 }
  :: d_step { unasked & ~dead & 4 -> seen = MAX(seen, told[2]); unasked = unasked & ~4 }
#else
  :: unasked = 0
#endif
  :: d_step { log[at] == ENTRY -> at++ }
  :: d_step { log[at] == EMPTY && has_floor && SIZE(unasked) < needed -> assert(at < seen || before <= at) }
  od
}
#endif

/* Whoever reads the head later holds its recorded end against the floor. */
active proctype swaps() {
  do
  :: d_step { raising > 0 -> floor = MAX(floor, raising); raising = 0 }
  :: d_step { recorded_end != NONE && floor > recorded_end -> REPORT }
  od
}

inline lose(slot) { d_step { log[slot] != EMPTY -> has_lost_entry = log[slot] == ENTRY; log[slot] = EMPTY } }

active proctype bucket() {
  !COPY;
  if
  :: lose(0)
  :: lose(1)
  :: lose(WRITES)
  fi;
  false
}
