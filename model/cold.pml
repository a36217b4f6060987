/*
 * The two shortcuts of a cold namespace, in a bucket that may put back one older head or floor.
 *
 *   Creation. The first write to a name that never existed is acknowledged once it is in the log, and the floor
 *     has reached the claim. That floor sends the list call to the log. A name that was deleted waits for its head.
 *   Unclaimed read. A node remembers a head that it released with no open log. It answers from that if a read
 *     which it sent after the query came finds the same head, and a floor that has reached its contents.
 *
 * One process stands for all owners in turn, since the other models show that they do not overlap. A claim
 * that finds the head below its floor reports damage, and nothing follows. Each BUG_* and WITNESS_* must fail.
 */
#ifndef REVISIONS
#define REVISIONS 5
#endif
#define WRITES 2

/* Every head that was saved. `state` numbers the changes that it covers. The first stands for no head. */
typedef Head { bool owned, open_log, exists; byte generation, state }
Head heads[REVISIONS + 1];
byte latest, head, floor;       /* The last that was saved, and those that the bucket's two objects show. */
bool log_has_entry, rolled_back;

byte state, acknowledged, writes;
bool must_list;                 /* A creation has been acknowledged, and no deletion has begun since. */
bool listing_owes;

#define current heads[head]
#define next    heads[latest]
#define MAY_SWAP (head == latest && latest < REVISIONS)
#define IS_NEW(revision) (heads[revision].generation == 0)

inline revise() {
  latest++;
  next.owned = current.owned; next.open_log = current.open_log; next.exists = current.exists;
  next.generation = current.generation; next.state = current.state;
  head = latest
}

#ifdef BUG_RECREATION_AHEAD_OF_HEAD
#define LOG_MAY_CREATE true
#else
#define LOG_MAY_CREATE (next.generation == 0 || (next.generation == 1 && next.exists))
#endif
#ifdef BUG_ACK_BEFORE_FLOOR_HAS_CLAIM
#define HAS_CLAIM true
#else
#define HAS_CLAIM (raised >= claimed)
#endif

active proctype owners() {
  byte claimed, raised;
  do
  :: d_step { MAY_SWAP -> revise(); next.owned = true; next.open_log = true; claimed = latest; raised = 0 }
  :: d_step { raised < latest -> raised = latest; floor = latest }
  :: d_step { next.owned && writes < WRITES -> writes++; state++; log_has_entry = true }
  :: d_step { MAY_SWAP && next.owned && log_has_entry && !next.exists ->
       revise(); next.exists = true; next.generation++ }
  :: d_step { next.owned && log_has_entry && HAS_CLAIM &&
              (LOG_MAY_CREATE || (next.exists && heads[raised].generation == next.generation)) ->
       acknowledged = state; must_list = true }
  /* Folding and collecting; deleting, and acknowledging that; releasing. */
  :: d_step { MAY_SWAP && next.owned && next.exists && log_has_entry ->
       revise(); next.state = state; raised = latest; floor = latest; log_has_entry = false }
  :: d_step { MAY_SWAP && next.owned && next.exists ->
       revise(); state++; next.state = state; next.exists = false; next.generation++;
       log_has_entry = false; must_list = false; listing_owes = false }
  :: d_step { !next.exists && raised == latest && !log_has_entry -> acknowledged = state }
  :: d_step { MAY_SWAP && next.owned && (next.exists || !log_has_entry) ->
       revise(); next.owned = false; next.open_log = log_has_entry }
  od
}

active proctype bucket() {
  atomic {
    if
    :: head > 0 -> head--; do :: head > 0 -> head-- :: break od
    :: floor > 0 -> floor--; do :: floor > 0 -> floor-- :: break od
    fi;
    rolled_back = true
  }
}

#define READ_BOTH if :: found = head; its_floor = floor :: its_floor = floor; found = head fi

active proctype client() {
  byte found, its_floor, remembered, owed;
  bool is_listed;
  if
  :: listing_owes = must_list;
     READ_BOTH;
     if
#ifdef BUG_NEW_FLOOR_SAYS_DELETED
     :: !heads[found].exists && its_floor > 0 && !heads[its_floor].exists
#else
     :: !heads[found].exists && its_floor > 0 && !heads[its_floor].exists && !IS_NEW(its_floor)
#endif
     :: else ->
        is_listed = heads[found].exists || found < its_floor;
#ifndef BUG_LIST_IGNORES_LOG
        is_listed = is_listed || (IS_NEW(found) && log_has_entry);
#endif
#ifdef WITNESS_LISTED_BY_LOG
        assert(!(listing_owes && !heads[latest].exists));
#endif
#ifndef BUG_NO_SECOND_HEAD_READ
        is_listed = is_listed || (IS_NEW(found) && (current.exists || head < floor))
#endif
     fi;
     assert(is_listed || !listing_owes)

#ifdef BUG_REMEMBER_OPEN_LOG
  :: d_step { !next.owned && next.exists -> remembered = latest };
#else
  :: d_step { !next.owned && next.exists && !next.open_log -> remembered = latest };
#endif
#ifdef BUG_JOIN_EARLIER_READ
     READ_BOTH; owed = acknowledged;
#else
     owed = acknowledged; READ_BOTH;
#endif
#ifdef BUG_TRUST_REMEMBERED_HEAD
     found = remembered; its_floor = remembered;
#endif
#ifdef BUG_IGNORE_FLOOR
     its_floor = found;
#endif
     if
     :: found == remembered && its_floor > 0 && its_floor <= found &&
        heads[its_floor].generation == heads[found].generation ->
        assert(heads[remembered].state >= owed);
#ifdef WITNESS_UNCLAIMED_ANSWER
        assert(owed == 0)
#endif
     :: else
     fi
  fi
}
