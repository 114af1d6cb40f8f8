/*
 * Raft with joint consensus, restarts from old or empty disks, and the recovery gate's choice of
 * peers. recovery_gate.pml checks the interleavings within an election and within the probes; here
 * each of them is one step, which leaves room for five nodes and several changes.
 *
 * Checked:
 * - Safety: a term has at most one leader, and it has the entries that earlier terms committed.
 * - With CHECK_ELECTION: every set of open nodes that is a quorum of its most recent log can elect
 *   a leader. Until the end of a change is committed, it must be a joint quorum. Sets whose
 *   most recent log is that of a node not yet added are exempt.
 * - With CHECK_RESTART: if every node restarts and all answer, they can elect a leader.
 * - With CHECK_READ: a read of OverlappedReads includes every entry that was committed before it
 *   began. NO_LEADER_CONFIGURATION lets it count a quorum of any responder's configuration.
 *
 * Assumed: the nodes that have lost state and are not yet recovered are a minority of each
 * configuration in force.
 *
 * Abstractions:
 * - The voters change from FIRST through SECOND to THIRD. Steps 0, 2 and 4 are these sets, and
 *   steps 1 and 3 are joint. An entry is a term and a step, and a log is a bit set of entries, so
 *   comparing two logs as numbers is Raft's comparison. A new leader repeats its last step.
 * - Configuration files are as stale as the product allows: that of a leader names the node that it
 *   adds, and no other file ever changes. A file is never rolled back.
 * - An entry commits, and a gate opens, as early as possible.
 *
 * Parameters: NODES, MAX_TERM, MAX_RESTARTS, and the bit sets FIRST, SECOND and THIRD. The
 * condition CAN_RESTART restricts the runs. Each of
 * NO_CONFIGURED_STORES, NO_PEER_CONFIGURATIONS, NO_OUTSIDE_PRE_VOTE, NO_REMOVED_VOTE and
 * NO_VOTER_BOUND removes one rule.
 */

#ifndef CAN_RESTART
#define CAN_RESTART true
#endif

#define BIT(position) (1 << (position))
#define ALL (BIT(NODES) - 1)
#define HAS(set, node) (((set) >> (node)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FOR_NODES(node) for (node : 0 .. NODES - 1)

#define STEPS 5
#define ENTRY(term, step) BIT(((term) - 1) * STEPS + (step))
#define NEW_VOTERS(step) ((step) == 0 -> FIRST : ((step) <= 2 -> SECOND : THIRD))
#define OLD_VOTERS(step) ((step) <= 1 -> FIRST : ((step) <= 3 -> SECOND : THIRD))
#define VOTERS(step) (NEW_VOTERS(step) | OLD_VOTERS(step))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define IS_QUORUM(set, step) \
  (IS_MAJORITY(set, NEW_VOTERS(step)) && IS_MAJORITY(set, OLD_VOTERS(step)))

#define IS_MINORITY(set, voters) (2 * COUNT((set) & (voters)) < COUNT(voters))

mtype = { probing, catching_up, open };

typedef Node {
  byte configured;  /* the stores in its configuration file */

  /* On disk. A node has voted in its term. */
  byte term;
  int log;
  byte step;        /* of the last entry */

  /* In memory. */
  bool leader;
  byte tally;       /* acknowledgements of a leader's last entry; 0 once it is committed */
  mtype phase;
  int bound;
};

Node nodes[NODES];
int leader_log[MAX_TERM + 1];  /* at the election; 0 while the term has had no leader */
int committed;
byte committed_step;
byte appended_step;
byte damaged;
byte restart_count;

/* Arguments of the current step; 0 between steps. */
byte i;
byte subset;

hidden byte peer, k, set, running, highest_term, last_step, named, recovered, granted;
hidden byte has_leader, result, can_elect;
hidden int highest_log, new_bound;

#define self nodes[i]

inline check_leader_completeness() {
  for (k : 2 .. MAX_TERM) {
    assert(leader_log[k] == 0 || (committed & (ENTRY(k, 0) - 1) & ~leader_log[k]) == 0)
  }
}

/* Sets result to whether damaged_set is a minority from committed_step through final_step. */
inline check_assumption(damaged_set, final_step) {
  result = true;
  for (k : committed_step .. final_step) {
    set = NEW_VOTERS(k); result = result && IS_MINORITY(damaged_set, set);
    set = OLD_VOTERS(k); result = result && IS_MINORITY(damaged_set, set)
  }
}

inline follow_term(node, new_term) {
  nodes[node].term = new_term; nodes[node].leader = false; nodes[node].tally = 0
}

inline append_entry() {
  self.log = self.log | ENTRY(self.term, self.step);
  self.tally = BIT(i);
  appended_step = MAX(appended_step, self.step)
}

/* Sets highest_log and last_step from the most recent log of node_set. */
inline find_most_recent_log(node_set) {
  highest_log = 0; last_step = 0;
  FOR_NODES(k) {
    if
    :: HAS(node_set, k) && nodes[k].log > highest_log ->
       highest_log = nodes[k].log; last_step = nodes[k].step
    :: else
    fi
  }
}

#ifdef NO_OUTSIDE_PRE_VOTE
#define ACCEPTS_CANDIDATE(voter, candidate) \
  HAS((nodes[voter].log -> VOTERS(nodes[voter].step) : nodes[voter].configured), candidate)
#else
#define ACCEPTS_CANDIDATE(voter, candidate) true
#endif

/* VoteRules: a voter whose last entry removes it compares logs only up to the joint entry. */
#ifdef NO_REMOVED_VOTE
#define REQUIRED_LOG(voter) nodes[voter].log
#else
#define REQUIRED_LOG(voter) (nodes[voter].step == 4 && !HAS(THIRD, voter) -> \
  nodes[voter].log & ~(ENTRY(1, 4) | ENTRY(2, 4) | ENTRY(3, 4)) : nodes[voter].log)
#endif

/* Sets granted to the nodes of node_set that would vote for candidate, and result if it wins. */
inline count_votes(candidate, node_set) {
  granted = 0;
  FOR_NODES(k) {
    if
    :: HAS(node_set & VOTERS(nodes[candidate].step), k) && nodes[k].phase != probing &&
           nodes[candidate].log >= MAX(REQUIRED_LOG(k), nodes[k].bound) &&
           ACCEPTS_CANDIDATE(k, candidate) ->
       granted = granted | BIT(k)
    :: else
    fi
  };
  result = nodes[candidate].phase == open && nodes[candidate].log != 0 &&
      HAS(granted, candidate) && IS_QUORUM(granted, nodes[candidate].step)
}

/* ProbeRound: sets result to whether the answers of responders suffice, and new_bound. */
inline evaluate_round(responders) {
  find_most_recent_log(responders);
  highest_term = 0; named = 0; recovered = 0; has_leader = false;
  new_bound = 0;
  FOR_NODES(k) {
    if
    :: HAS(responders, k) ->
       highest_term = MAX(highest_term, nodes[k].term);
       recovered = recovered | (nodes[k].phase == open -> BIT(k) : 0);
       named = named | nodes[k].configured;
#ifdef NO_VOTER_BOUND
       new_bound = highest_log
#else
       new_bound = (HAS(VOTERS(last_step), k) || nodes[k].leader ->
           MAX(new_bound, nodes[k].log) : new_bound)
#endif
    :: else
    fi
  };
  FOR_NODES(k) {
    has_leader = has_leader ||
        HAS(responders, k) && nodes[k].leader && nodes[k].term == highest_term
  };
#if defined(NO_CONFIGURED_STORES)
  named = (highest_log -> 0 : self.configured);
#elif defined(NO_PEER_CONFIGURATIONS)
  named = self.configured;
#endif
  named = named | (highest_log -> VOTERS(last_step) : 0);
  result = (named & ~(responders)) == 0 || has_leader && IS_QUORUM(recovered, last_step)
}

inline check_election() {
  for (running : 1 .. ALL) {
    find_most_recent_log(running);
    can_elect = highest_log == 0 || !IS_QUORUM(running, last_step) ||
        last_step % 2 == 0 && last_step > committed_step && !IS_QUORUM(running, last_step - 1);
    FOR_NODES(peer) {
      if
      :: HAS(running, peer) && !can_elect ->
         count_votes(peer, running);
         can_elect = result || nodes[peer].phase != open ||
             nodes[peer].log == highest_log && last_step < 4 && !HAS(VOTERS(last_step), peer)
      :: else
      fi
    };
    assert(can_elect)
  }
}

/* After a restart of all, the bound is the same everywhere, and no node leads. */
inline check_restart() {
  find_most_recent_log(ALL);
  new_bound = 0;
  FOR_NODES(k) {
#ifdef NO_VOTER_BOUND
    new_bound = highest_log
#else
    new_bound = (HAS(VOTERS(last_step), k) -> MAX(new_bound, nodes[k].log) : new_bound)
#endif
  };
  can_elect = false;
  FOR_NODES(peer) {
    granted = 0;
    FOR_NODES(k) { granted = granted | (nodes[peer].log >= REQUIRED_LOG(k) -> BIT(k) : 0) };
    can_elect = can_elect || nodes[peer].log >= new_bound && HAS(VOTERS(nodes[peer].step), peer) &&
        IS_QUORUM(granted, nodes[peer].step)
  };
  assert(can_elect)
}

inline run_election() {
  count_votes(i, subset);
  highest_term = 0;
  FOR_NODES(k) { highest_term = (HAS(subset, k) -> MAX(highest_term, nodes[k].term) : highest_term) };
  if
  :: result && granted == subset && highest_term < MAX_TERM ->
     FOR_NODES(k) {
       if
       :: HAS(subset, k) -> follow_term(k, highest_term + 1)
       :: else
       fi
     };
     assert(leader_log[self.term] == 0);
     self.leader = true;
     append_entry();
     leader_log[self.term] = self.log;
     check_leader_completeness()
  :: else
  fi
}

inline open_gate_at_bound() {
  if
  :: self.phase == catching_up && self.log >= self.bound ->
     self.phase = open; self.bound = 0; damaged = damaged & ~BIT(i)
  :: else
  fi
}

inline probe_peers() {
  evaluate_round(subset);
  if
  :: result ->
     assert(highest_log != 0); /* The node would start a new cluster. */
     self.term = highest_term; self.phase = catching_up; self.bound = new_bound;
     open_gate_at_bound()
  :: else
  fi
}

inline start_next_step() {
  last_step = MAX(appended_step, self.step + 1);
  check_assumption(damaged, last_step);
  if
  :: result ->
     self.step++;
     self.configured = self.configured | NEW_VOTERS(self.step) & ~OLD_VOTERS(self.step);
     append_entry()
  :: else
  fi
}

/* The leader also replicates to a node that it is about to add. */
#define CAN_SEND(leader_node) (nodes[leader_node].leader && leader_node != i && \
  self.phase != probing && self.term <= nodes[leader_node].term && \
  HAS(VOTERS(nodes[leader_node].step) | NEW_VOTERS(nodes[leader_node].step + 1), i))

inline receive_log(leader_node) {
  d_step {
    CAN_SEND(leader_node) ->
    highest_term = nodes[leader_node].term; follow_term(i, highest_term);
    self.log = nodes[leader_node].log; self.step = nodes[leader_node].step;
    open_gate_at_bound();
    set = nodes[leader_node].tally | BIT(i);
    if
    :: nodes[leader_node].tally == 0 || !HAS(VOTERS(self.step), i)
    :: else ->
       if
       :: IS_QUORUM(set, self.step) ->
          nodes[leader_node].tally = 0;
          committed = committed | ENTRY(self.term, self.step);
          committed_step = MAX(committed_step, self.step);
          check_leader_completeness()
       :: else -> nodes[leader_node].tally = set
       fi
    fi;
    skip
  }
}

/* Drops the last entry, and every term after that of the entry before it. */
inline roll_back_entry() {
  for (k : 0 .. MAX_TERM * STEPS - 1) { peer = (HAS(self.log, k) -> k : peer) };
  self.log = self.log & ~BIT(peer);
  self.term = 0; self.step = 0;
  for (k : 0 .. MAX_TERM * STEPS - 1) {
    if
    :: HAS(self.log, k) -> self.term = k / STEPS + 1; self.step = k % STEPS
    :: else
    fi
  };
  damaged = damaged | BIT(i)
}

inline restart_node() {
  d_step {
    restart_count++;
    self.leader = false; self.tally = 0; self.phase = probing; self.bound = 0;
    check_assumption(damaged | BIT(i), appended_step);
    subset = result
  };
  do
  :: d_step { subset && self.log != 0 -> roll_back_entry() }
  :: break
  od
}

inline select_subset() {
  subset = BIT(i);
  if :: subset = subset | 1 :: i != 0 fi;
  if :: subset = subset | 2 :: i != 1 fi;
  if :: subset = subset | 4 :: i != 2 fi;
  if :: subset = subset | 8 :: i != 3 fi;
#if NODES == 5
  if :: subset = subset | 16 :: i != 4 fi
#endif
}

#ifdef CHECK_READ
/*
 * Term 1 has committed an entry from the start, so its leader's commit index has all that the term
 * commits. A read that this leader serves is stale exactly if term 2 had committed when it began.
 * Such a read must never complete.
 */
byte read_responders;
byte read_steps; /* the configurations whose quorum confirms the read */
bool read_has_leader;

inline respond_to_read() {
  d_step {
    committed >= ENTRY(2, 0) && self.phase == open && self.term <= 1 && !HAS(read_responders, i) ->
    read_responders = read_responders | BIT(i);
    read_has_leader = read_has_leader || self.leader;
#ifdef NO_LEADER_CONFIGURATION
    read_steps = read_steps | BIT(self.step);
#else
    read_steps = read_steps | (self.leader -> BIT(self.step) : 0);
#endif
    for (k : 0 .. STEPS - 1) {
      assert(!(read_has_leader && HAS(read_steps, k) && IS_QUORUM(read_responders, k)))
    };
    skip
  }
}
#endif

inline take_step() {
  if
#ifdef CHECK_READ
  :: respond_to_read()
#endif
  :: self.phase == open && !self.leader && self.log != 0 && self.term < MAX_TERM ->
     select_subset(); d_step { run_election(); skip }
  :: self.phase == probing -> select_subset(); d_step { probe_peers(); skip }
  :: d_step { /* A leader finishes its own removal, but does not start it. */
       self.leader && self.tally == 0 && self.step < STEPS - 1 &&
           (self.step % 2 == 1 || HAS(NEW_VOTERS(self.step + 1), i)) ->
       start_next_step(); skip
     }
  :: receive_log(0)
  :: receive_log(1)
  :: receive_log(2)
  :: receive_log(3)
#if NODES == 5
  :: receive_log(4)
#endif
  :: restart_count < MAX_RESTARTS && CAN_RESTART -> restart_node()
  :: else
  fi
}

active proctype run_cluster() {
  d_step { /* Node 0 leads term 1. The nodes to be added have empty disks. */
    FOR_NODES(k) {
      if
      :: HAS(FIRST, k) ->
         nodes[k].configured = FIRST; nodes[k].term = 1; nodes[k].log = 1; nodes[k].phase = open
      :: else ->
         nodes[k].configured = (HAS(SECOND, k) -> SECOND : THIRD);
         nodes[k].term = 1; nodes[k].phase = catching_up; nodes[k].bound = 1
      fi
    };
    nodes[0].leader = true; leader_log[1] = 1; committed = 1
  };
  do
  :: atomic {
       if
       :: i = 0
       :: i = 1
       :: i = 2
       :: i = 3
#if NODES == 5
       :: i = 4
#endif
       fi;
       take_step();
       i = 0; subset = 0
     }
#ifdef CHECK_ELECTION
  :: d_step { check_election(); skip }
#endif
#ifdef CHECK_RESTART
  :: d_step { check_restart(); skip }
#endif
  od
}
