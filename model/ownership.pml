/*
 * Ownership, freshness and the log of ONE namespace.
 * Each bucket operation is one step, and any step may be delayed for ever,
 * so pauses, crashes and partitions are all covered. Eviction is arbitrary:
 * the failure detector may always be wrong.
 *
 * Checked: a query's snapshot holds every write that was acknowledged, or
 * seen by another query, before the snapshot was taken.
 * Each -DBUG_* drops one rule of the design and must break that (./check).
 *
 * Change these rules in crates/cluster and crates/namespace only together with
 * this model. It leaves out rejoining, swaps of unknown outcome, conditions,
 * deletes, segments and liveness: crates/simulation covers those.
 */
#ifndef NODES
#define NODES  2
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef LEASE
#define LEASE  1          /* in ticks; 0 is the mode that trusts no clock */
#endif
#define SLOTS  (WRITES + 1)
#define NOBODY NODES
#define EMPTY  0
#define SEAL   255
#define LOG(e, s) log[(e) * SLOTS + (s)]

mtype = { outside, member, evicted };

/* The bucket. A set of writes is a bit mask. */
mtype roster[NODES] = outside;
byte log[(EPOCHS + 1) * SLOTS];
byte h_rev, h_owner = NOBODY, h_epoch;
byte h_index, h_e = 1, h_s;   /* the index holds h_index: the log before (h_e, h_s) */

/* Countdowns from a node's eviction, at their worst: its last roster read began
   just before it, and its successor learns of it at once. */
byte lease[NODES], quarantine[NODES + 1];

byte writes;                  /* issued so far */
byte visible;                 /* acknowledged, or returned by a query */
byte flying[WRITES];          /* PUTs on their way: 1 + index into log[] */

/* The environment: time, evictions, PUTs that land late, garbage collection. */
active proctype world() {
  byte i;
  do
  :: d_step {
       for (i : 0 .. NODES - 1) {
         lease[i] = (lease[i] -> lease[i] - 1 : 0);
         quarantine[i] = (quarantine[i] -> quarantine[i] - 1 : 0)
       }; i = 0 }
  :: atomic { select (i : 0 .. NODES - 1);
       if :: roster[i] == member -> roster[i] = evicted;
#ifndef BUG_NO_QUARANTINE
             quarantine[i] = LEASE;
#endif
#ifdef BUG_LEASE_FROM_REPLY   /* a slow reply stretches the lease */
             lease[i] = LEASE + 1
#else
             lease[i] = LEASE
#endif
          :: else fi; i = 0 }
  :: atomic { select (i : 0 .. WRITES - 1);      /* may land again: a retry */
       if :: flying[i] && log[flying[i] - 1] == EMPTY -> log[flying[i] - 1] = 1 << i
          :: else fi; i = 0 }
  :: atomic { select (i : 0 .. (EPOCHS + 1) * SLOTS - 1);
       if
#ifdef BUG_COLLECT_SEALS
       :: i < h_e * SLOTS + h_s -> log[i] = EMPTY
#else
       :: i < h_e * SLOTS + h_s && log[i] != SEAL -> log[i] = EMPTY
#endif
       :: else fi; i = 0 }
  od
}

active [NODES] proctype node() {
  byte me = _pid - 1;
  byte rev, prev, epoch, state, e, s, next, known, i;
  byte mine[SLOTS];

  d_step { roster[me] = member;
#ifdef BUG_OLD_ROSTER
           for (i : 0 .. NODES - 1) { known = known | ((roster[i] != outside) << i) }; i = 0
#endif
  };

idle:
  atomic { rev = h_rev; prev = h_owner; epoch = h_epoch + 1; state = h_index; e = h_e; s = h_s };
  epoch <= EPOCHS;
  if
  :: prev == NOBODY
#ifdef BUG_CLAIM_WHILE_EVICTED
  :: prev != NOBODY && roster[prev] == evicted
#else
  :: prev != NOBODY && roster[prev] == evicted && roster[me] == member
#endif
#ifdef BUG_OLD_ROSTER   /* absent from a roster older than its join */
  :: prev != NOBODY && !(known & (1 << prev))
#endif
  :: atomic { rev = 0; prev = 0; epoch = 0; state = 0; e = 0; s = 0; goto idle }
  fi;
  atomic {
    if :: rev == h_rev -> h_rev++; rev++; h_owner = me; h_epoch = epoch
       :: else -> rev = 0; prev = 0; epoch = 0; state = 0; e = 0; s = 0; goto idle fi };

  /* Replay every earlier epoch that is still open, and seal its first gap. */
  do
  :: d_step { e < epoch ->
       if
       :: LOG(e, s) == EMPTY ->
#ifndef BUG_NO_SEAL
          LOG(e, s) = SEAL;
#endif
          e++; s = 0
       :: LOG(e, s) == SEAL -> e++; s = 0
       :: else -> state = state | LOG(e, s); s++
       fi }
  :: e == epoch -> break
  od;

  if
  :: atomic { quarantine[prev] == 0 -> prev = 0 }
#ifdef BUG_EARLY_RELEASE
  :: goto release
#endif
  fi;

  do
  /* Append, without waiting for earlier appends. */
  :: d_step { writes < WRITES ->
       mine[next] = 1 << writes; flying[writes] = 1 + epoch * SLOTS + next; writes++; next++ }
  /* Apply in slot order, then acknowledge. */
  :: d_step { s < next && LOG(epoch, s) == mine[s] ->
       state = state | mine[s]; visible = visible | mine[s]; s++ }
#ifdef BUG_ACK_OUT_OF_ORDER
  :: d_step { s + 1 < next && LOG(epoch, s + 1) == mine[s + 1] ->
       state = state | mine[s + 1]; visible = visible | mine[s + 1] }
#endif
  /* A query. Its proof is a lease, or a roster read begun after its snapshot. */
  :: d_step {
#ifdef BUG_NO_PROOF
       true ->
#else
       lease[me] > 0 || roster[me] == member ->
#endif
       assert((visible & ~state) == 0); visible = visible | state }
  /* Publish an index of everything applied. */
  :: d_step { rev == h_rev && (h_e != epoch || h_s != s) ->
       h_rev++; rev++; h_index = state; h_e = epoch; h_s = s }
  /* Give the namespace up. Queries have stopped by now. */
  :: s == next -> break
  od;

release:
  atomic {
    if
    :: rev == h_rev -> h_rev++; h_owner = NOBODY;
       /* With everything indexed the epoch closes here, and needs no seal. */
       if :: h_e == epoch && h_s == next -> h_e++; h_s = 0 :: else fi
    :: else
    fi;
    for (i : 0 .. SLOTS - 1) { mine[i] = 0 }; i = 0; next = 0;
    rev = 0; prev = 0; epoch = 0; state = 0; e = 0; s = 0; goto idle }
}
