/*
 * An early claim: a node swaps the head that it remembers, or creates one, beside its read of the head and the floor.
 * The bucket may once put back an older head or lose it, or lose the head together with its floor.
 *
 * The swap can then succeed on the wrong head. So the node serves, and raises the floor, only if the floor that it
 * has read agrees. For a new name there must be no floor, and its PUT of the name's note must have been the first.
 * Otherwise the head that it leaves behind must not pass for the latest either.
 *
 * One process stands for all owners in turn, since the other models show that they do not overlap. Where a name has a
 * note and no floor, a listing decides, and is taken to be right. Each BUG_* and WITNESS_* must fail.
 */
#ifndef HEADS
#define HEADS 6
#endif

/* Every head that was saved. The first stands for none. A claim's stamp is the index of the head that made it. */
typedef Head { byte revision, state; byte stamp_at[HEADS + 1] }
Head heads[HEADS + 1];
byte saved, head, floor;        /* The last index in use, and those that the bucket's two objects show. */
byte acknowledged, ours;          /* `ours` is the head of the owner, while there is one. */
bool note;

#define current heads[head]
#define STAMP(it) heads[it].stamp_at[heads[it].revision]
#ifdef BUG_IGNORE_STAMP
#define AGREES(it, its_floor) (heads[it].revision >= heads[its_floor].revision)
#else
#define AGREES(it, its_floor) (heads[it].revision >= heads[its_floor].revision && \
  heads[it].stamp_at[heads[its_floor].revision] == STAMP(its_floor))
#endif

inline revise(is_claim) {
  saved++;
  for (at : 0 .. HEADS) { heads[saved].stamp_at[at] = current.stamp_at[at] }
  heads[saved].revision = current.revision + 1; heads[saved].state = current.state;
  heads[saved].stamp_at[current.revision + 1] = (is_claim -> saved : STAMP(head));
  head = saved; at = 0
}

active proctype owners() {
  byte at, remembered, its_floor;
  bool was_first;
  do
  :: saved + 2 <= HEADS ->
     if
     :: /* An ordinary opening. A head that names an earlier attempt of this node's is claimed too. */
        d_step {
          if
          :: floor > 0 && AGREES(head, floor) || floor == 0 && (!note || current.state == acknowledged) ->
             revise(true); note = true; ours = head
          :: else
          fi
        }
     :: /* An early claim. Its three requests land in any order with the bucket's fault. */
        its_floor = floor;
        d_step { if :: head == remembered -> revise(true); ours = head :: else fi };
        if :: its_floor = floor :: skip fi;
        d_step { was_first = !note; note = true };
#ifdef BUG_RAISE_BEFORE_VERDICT
        if :: ours > 0 && heads[ours].revision >= heads[floor].revision -> floor = ours :: else fi;
#endif
#ifdef BUG_IGNORE_NOTE
        was_first = true;
#endif
        if
#ifdef BUG_NO_VERDICT
        :: true
#else
        :: remembered > 0 && its_floor > 0 && AGREES(remembered, its_floor)
        :: remembered == 0 && its_floor == 0 && was_first
        :: else ->
#ifdef WITNESS_CLAIM_ON_WRONG_HEAD
           assert(ours == 0 || heads[ours].state == acknowledged);
#endif
           ours = 0
#endif
        fi;
#ifdef WITNESS_EARLY_CLAIM_SERVES
        assert(ours == 0 || acknowledged == 0)
#endif
     fi;
     if
     :: ours > 0 ->
        assert(heads[ours].state == acknowledged);
        /* A write is acknowledged once the floor has the claim. The owner may die, or release the namespace. */
        floor = ours;
        if :: acknowledged++; heads[ours].state++ :: skip fi;
        if
        :: d_step { head == ours -> revise(false); ours = head }
           if :: floor = ours :: skip fi;
           if :: remembered = ours :: skip fi
        :: skip
        fi;
        ours = 0
     :: else
     fi
  :: break
  od
}

/* An owner's own log is left out, so the fault comes while nobody serves. */
active proctype bucket() {
end:
  atomic {
    head > 0 && ours == 0 && floor == head ->
    if
    :: head--; do :: head > 0 -> head-- :: break od
    :: head = 0; floor = 0
    fi
  }
}
