/*
 * Raft with restarts from old or empty disks, and the recovery gate of modules/consensus.
 *
 * Checked: a term has at most one leader, and every leader has the entries that earlier terms
 * committed. Assumed: at most a minority of voters have lost state and are not yet recovered.
 *
 * Abstractions:
 * - A leader appends one entry, so a log is a bit set of terms, and comparing two logs as numbers
 *   is Raft's comparison of their last entries.
 * - A request and its response are one step. A late response is a late use of the tally, which
 *   survives the responder's restart. An append can arrive after its leader is gone.
 * - Renewing a bound is a restart with an intact disk.
 * - Membership is fixed.
 *
 * Parameters: VOTERS, MAX_TERM, MAX_RESTARTS. Three more restrict the runs, to fit five voters in
 * memory: FIXED_CANDIDATES (only node N runs for term N), CAN_START(term) and
 * CAN_RESTART(node, count). Each of NO_GATE, NO_VOTE_FORFEIT, NO_RECOVERED_CHECK, NO_LEADER_CHECK,
 * NO_FENCE, NO_FIRST_BOUND and NO_SECOND_ROUND removes one rule.
 *
 * With REPLACEMENT, the first restart is that of node 0 on another machine, and its old process
 * keeps running. Probes reach only the new one, and its first round also registers it.
 * NO_REGISTRATION removes that rule, and CAN_REPLACE restricts when it happens.
 *
 * CHECK_READ adds one read of OverlappedReads: it must include every entry that was committed
 * before it began. Each of NO_READ_QUORUM, NO_READ_GATE, NO_OWN_COMMIT and NO_READ_TABLES removes
 * one of its rules. With CHECK_READ_ENDS, a read that completes is a violation, which shows that
 * reads do complete. OTHER_READ adds a read of another round, which this read's round completes
 * too. It began before this round's requests were sent, unless NO_ROUND_ORDER removes that rule.
 */

#ifndef CAN_REPLACE
#define CAN_REPLACE true
#endif
#ifdef REPLACEMENT
#define OLD VOTERS
#define PROCESSES (VOTERS + 1)
#define NAME(node) ((node) == OLD -> 0 : (node))
#define IS_RUNNING (i != OLD || restart_count > 0)
#define ACCEPTS_OLD(node) (restart_count > 0 && (node) != 0 && !(registered & BIT(node)))
#define CAN_TALK(a, b) (((a) != OLD || ACCEPTS_OLD(b)) && ((b) != OLD || ACCEPTS_OLD(a)))
#define CAN_RESTART(node, count) (node != OLD && (count > 0 || node == 0 && CAN_REPLACE))
#else
#define PROCESSES VOTERS
#define NAME(node) (node)
#define IS_RUNNING true
#define CAN_TALK(a, b) true
#endif

#ifndef CAN_START
#define CAN_START(term) true
#endif
/*
 * With fixed candidates, a fence matters only for a node that has a term, and only as far as it
 * covers that term. Storing no more than that merges states that behave alike.
 */
#ifdef FIXED_CANDIDATES
#define IS_CANDIDATE(node) ((node) >= 1 && (node) <= MAX_TERM)
#define CAN_RUN(node, term) ((node) == (term) && IS_CANDIDATE(node) && CAN_START(term))
#define LAST_OWN_TERM(node, term) ((term) >= (node) -> (node) : 0)
#else
#define IS_CANDIDATE(node) true
#define CAN_RUN(node, term) CAN_START(term)
#define LAST_OWN_TERM(node, term) (term)
#endif
#ifndef CAN_RESTART
#define CAN_RESTART(node, count) true
#endif

#define BIT(position) (1 << (position))
#define ALL (BIT(VOTERS) - 1)
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set) (COUNT(set) > VOTERS / 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FENCED (MAX_TERM + 1)

mtype:Role = { follower, candidate, leader };
mtype:Phase = { probing, catching_up, open };

typedef Node {
  /* On disk. */
  byte term;
  bool voted;
  byte log;

  /* In memory. */
  mtype:Role role = follower;
  byte tally;                /* a candidate's votes, or a leader's acknowledgements */
  mtype:Phase phase = open;
  byte bound;
  byte denied_term[VOTERS];  /* VoteFence */

  /* ProbeRound. The highest term and log span both rounds. */
  byte answered;
  byte responders;           /* those of the first round; 0 during it */
  byte recovered;
  byte highest_term;
  byte highest_log;
  bool saw_leader;           /* of highest_term */
};

Node nodes[PROCESSES];
byte leader_log[MAX_TERM + 1];  /* 0 while the term has had no leader */
byte committed;                 /* entries committed in their own term, and so their prefixes */
byte damaged;
byte restart_count;
#ifdef REPLACEMENT
byte registered;                /* the peers that have synced the new process of node 0 */
byte old_terms;                 /* the terms whose appends come from the old process */
#endif
hidden byte k;

#define i _pid
#define self nodes[i]
#define peer nodes[j]

#ifdef NO_RECOVERED_CHECK
#define VOUCHING self.answered & ~BIT(i)
#else
#define VOUCHING self.recovered
#endif
#ifdef NO_LEADER_CHECK
#define HAS_LEADER true
#else
#define HAS_LEADER self.saw_leader
#endif
#ifdef NO_SECOND_ROUND
#define IN_LAST_ROUND true
#else
#define IN_LAST_ROUND (self.responders != 0)
#endif

#define IS_SUFFICIENT (self.answered == ALL || IS_MAJORITY(VOUCHING) && HAS_LEADER)
#define HAS_UNSYNCED_ENTRY (self.role == leader && !(self.tally & BIT(NAME(i))))

inline check_leader_completeness() {
  for (k : 1 .. MAX_TERM) {
    assert(leader_log[k] == 0 || (committed & (BIT(k) - 1) & ~leader_log[k]) == 0)
  };
  skip /* Spin forbids a loop at the end of a d_step. */
}

inline follow_term(new_term) {
  self.voted = (self.voted && self.term == new_term);
  self.term = new_term;
  self.role = follower;
  self.tally = 0
}

inline start_round() {
  self.answered = BIT(i);
  self.recovered = 0;
  self.saw_leader = false
}

inline reset_probes() {
  start_round();
  self.responders = 0;
  self.highest_term = 0;
  self.highest_log = 0
}

inline fence_all_except(node, responder_set) {
#ifndef NO_FENCE
  for (k : 0 .. VOTERS - 1) {
    node.denied_term[k] =
        ((responder_set) & BIT(k) || !IS_CANDIDATE(k) -> node.denied_term[k] : FENCED)
  };
#endif
  skip
}

inline restart() {
  restart_count++;
  self.role = follower;
  self.tally = 0;
  self.bound = 0;
  for (k : 0 .. VOTERS - 1) { self.denied_term[k] = 0 };
  reset_probes();
#ifdef NO_GATE
  self.phase = open
#else
  self.phase = probing
#endif
}

#ifdef REPLACEMENT
/* Even a copy of the disk lacks what the old process does next. */
inline keep_old_process() {
  damaged = BIT(0);
  nodes[OLD].term = self.term; nodes[OLD].voted = self.voted; nodes[OLD].log = self.log;
  nodes[OLD].role = self.role; nodes[OLD].tally = self.tally
}
#endif

inline take_node_step() {
  if
  :: d_step { /* Start an election. */
       IS_RUNNING && self.phase == open && self.term < MAX_TERM && CAN_RUN(i, self.term + 1) ->
       self.term++; self.voted = true; self.role = candidate; self.tally = BIT(NAME(i))
     }
  :: d_step { /* Win it, and append an entry in memory. */
       self.role == candidate && IS_MAJORITY(self.tally) ->
       assert(leader_log[self.term] == 0);
       self.role = leader; self.tally = 0; self.log = self.log | BIT(self.term);
       leader_log[self.term] = self.log;
#ifdef REPLACEMENT
       old_terms = old_terms | (i == OLD || i == 0 && restart_count == 0 -> BIT(self.term) : 0);
#endif
       check_leader_completeness()
     }
  :: d_step { /* Sync the entry. Followers can commit it before this step. */
       HAS_UNSYNCED_ENTRY -> self.tally = self.tally | BIT(NAME(i))
     }
  :: d_step { /* Commit. */
       self.role == leader && IS_MAJORITY(self.tally) && !(committed & BIT(self.term)) ->
       committed = committed | BIT(self.term);
       check_leader_completeness()
     }
  :: d_step { /* End the first round of probes. */
       self.phase == probing && !IN_LAST_ROUND && IS_SUFFICIENT ->
#ifdef NO_FIRST_BOUND
       self.highest_log = 0;
#endif
       self.responders = self.answered; start_round()
     }
  :: d_step { /* End the second round, and adopt the bound. */
       self.phase == probing && IN_LAST_ROUND && IS_SUFFICIENT &&
           (self.responders == 0 || self.answered == self.responders) ->
       fence_all_except(self, self.answered);
#ifndef NO_VOTE_FORFEIT
       self.term = MAX(self.term, self.highest_term); self.voted = true;
#endif
       self.phase = catching_up; self.bound = self.highest_log;
       reset_probes(); self.answered = 0
     }
  :: d_step { /* Open the gate. */
       self.phase == catching_up && self.log >= self.bound ->
       self.phase = open; self.bound = 0;
       damaged = damaged & ~BIT(i)
     }
  :: atomic { /* Restart. */
       restart_count < MAX_RESTARTS && CAN_RESTART(i, restart_count) ->
#ifdef REPLACEMENT
       if
       :: restart_count == 0 -> d_step { keep_old_process() }
       :: else
       fi;
#endif
       self.log = (HAS_UNSYNCED_ENTRY -> self.log & ~BIT(self.term) : self.log);
       if
       :: true /* The disk is intact. */
       :: !IS_MAJORITY(damaged | BIT(i)) ->
          /* Any older term, and any log that a leader of that term or an earlier one has sent. */
          damaged = damaged | BIT(i);
          self.voted = false;
#ifdef REPLACEMENT
          registered = registered & ~BIT(i);
#endif
          do
          :: self.term > 0 -> self.term--
          :: break
          od;
          old_term = self.term;
          do
          :: old_term > 0 -> old_term--
          :: break
          od;
          self.log = leader_log[old_term]; old_term = 0
       fi;
       d_step { restart() }
     }
  fi
}

inline take_peer_step(j) {
  if
  :: d_step { /* Vote for the peer. */
       CAN_TALK(i, j) && peer.role == candidate && self.phase != probing && peer.log >= self.bound &&
           peer.term > self.denied_term[NAME(j)] && peer.log >= self.log &&
           (peer.term > self.term || peer.term == self.term && !self.voted) ->
       follow_term(peer.term); self.voted = true; peer.tally = peer.tally | BIT(NAME(i))
     }
  :: d_step { /* Learn the peer's term from any other message, as a step towards an election. */
       CAN_TALK(i, j) && self.phase != probing && peer.term > self.term &&
           CAN_RUN(i, peer.term + 1) ->
       follow_term(peer.term)
     }
  :: d_step { /* Probe the peer. */
       j < VOTERS && self.phase == probing && !(self.answered & BIT(j)) &&
           (self.responders == 0 || self.responders & BIT(j)) ->
       if
       :: self.responders != 0 -> fence_all_except(peer, self.responders)
       :: else
       fi;
#if defined(REPLACEMENT) && !defined(NO_REGISTRATION)
       registered = registered | (i == 0 -> BIT(j) : (j == 0 || registered & BIT(j) -> BIT(i) : 0));
#endif
       self.answered = self.answered | BIT(j);
       self.recovered = self.recovered | (peer.phase == open -> BIT(j) : 0);
       self.saw_leader = (peer.term >= MAX(self.term, self.highest_term) && peer.role == leader ||
           peer.term <= self.highest_term && self.saw_leader);
       self.highest_term = MAX(self.highest_term, peer.term);
       self.highest_log = MAX(self.highest_log, peer.log)
     }
  :: d_step { /* Probe a fenced peer. */
       j < VOTERS && self.phase != probing && self.denied_term[NAME(j)] == FENCED ->
#ifdef REPLACEMENT
       registered = registered | (i == 0 && restart_count > 0 || registered & BIT(i) -> BIT(j) : 0);
#endif
       self.denied_term[NAME(j)] = LAST_OWN_TERM(j, peer.term)
     }
  fi
}

/* Receives the append of the leader of term j. */
inline receive_append(j) {
  d_step {
    leader_log[j] != 0 && self.phase != probing && self.term <= j &&
#ifdef REPLACEMENT
        (old_terms & BIT(j) -> i != OLD && (restart_count == 0 || ACCEPTS_OLD(i)) : IS_RUNNING) &&
#endif
        !(self.role == leader && self.term == j) ->
    follow_term(j); self.log = leader_log[j];
    for (k : 0 .. PROCESSES - 1) {
      nodes[k].tally = nodes[k].tally |
          (nodes[k].role == leader && nodes[k].term == j && CAN_TALK(i, k) -> BIT(NAME(i)) : 0)
    };
    skip
  }
}

#ifdef CHECK_READ
/*
 * The reader is no particular node, so it knows only what the responses tell it. It guesses the
 * leader's term first, and ignores the responses of later terms.
 */
byte read_term;       /* 0 before the read begins */
byte read_required;   /* the entries committed by then */
byte read_responders; /* by process */
bool read_has_leader;
byte read_result;     /* the entries through the leader's commit index */
bool read_knows_replacement;
byte other_required;  /* the entries committed when the other read began */

#ifdef NO_READ_GATE
#define CAN_RESPOND true
#else
#define CAN_RESPOND (self.phase == open)
#endif
#ifdef NO_OWN_COMMIT
#define CAN_REPORT_COMMIT true
#else
#define CAN_REPORT_COMMIT (committed & BIT(read_term))
#endif
/* Any other read is correct, since the leader's commit index covers its whole log. */
#if defined(NO_OWN_COMMIT) || defined(CHECK_READ_ENDS) || defined(OTHER_READ)
#define MAY_BE_STALE(term) committed
#else
#define MAY_BE_STALE(term) (committed & ~leader_log[term])
#endif
#ifdef REPLACEMENT
#ifdef NO_READ_TABLES /* The reader is the last voter, and uses only its own table. */
#define KNOWS_REPLACEMENT (registered & BIT(VOTERS - 1))
#define INCLUDES_READER (read_responders & BIT(VOTERS - 1))
#else
#define KNOWS_REPLACEMENT read_knows_replacement
#endif
#define READ_VOTERS \
  (read_responders & ALL | (read_responders & BIT(OLD) && !KNOWS_REPLACEMENT -> BIT(0) : 0))
#else
#define READ_VOTERS read_responders
#endif
#ifndef INCLUDES_READER
#define INCLUDES_READER true
#endif
#ifdef NO_READ_QUORUM
#define HAS_READ_QUORUM true
#else
#define HAS_READ_QUORUM (IS_MAJORITY(READ_VOTERS) && INCLUDES_READER)
#endif

inline begin_read(term) {
  d_step {
    i == 0 && read_term == 0 && leader_log[term] != 0 && MAY_BE_STALE(term) ->
    read_term = term; read_required = committed
  }
}

#ifdef NO_ROUND_ORDER
#define CAN_BEGIN_OTHER_READ (!(read_has_leader && HAS_READ_QUORUM))
#else
#define CAN_BEGIN_OTHER_READ (read_term == 0)
#endif

inline begin_other_read() {
  d_step {
    i == 0 && other_required == 0 && committed != 0 && CAN_BEGIN_OTHER_READ ->
    other_required = committed
  }
}

inline respond_to_read() {
  d_step {
    IS_RUNNING && read_term != 0 && !(read_responders & BIT(i)) && CAN_RESPOND &&
        self.term <= read_term ->
    read_responders = read_responders | BIT(i);
#ifdef REPLACEMENT
    read_knows_replacement = read_knows_replacement || registered & BIT(i);
#endif
    if
    :: self.role == leader && self.term == read_term && CAN_REPORT_COMMIT ->
       read_has_leader = true; read_result = (committed & BIT(read_term) -> self.log : 0)
    :: else
    fi;
#ifdef CHECK_READ_ENDS
    assert(!(read_has_leader && HAS_READ_QUORUM))
#else
    assert(!(read_has_leader && HAS_READ_QUORUM) ||
           ((read_required | other_required) & ~read_result) == 0)
#endif
  }
}
#endif

active [PROCESSES] proctype run_voter() {
  byte old_term;
  do
#ifdef CHECK_READ
  :: begin_read(1)
  :: begin_read(2)
  :: respond_to_read()
#endif
#ifdef OTHER_READ
  :: begin_other_read()
#endif
  :: take_node_step()
  :: take_peer_step((_pid + 1) % PROCESSES)
  :: take_peer_step((_pid + 2) % PROCESSES)
#if PROCESSES > 3
  :: take_peer_step((_pid + 3) % PROCESSES)
#endif
#if PROCESSES > 4
  :: take_peer_step((_pid + 4) % PROCESSES)
#endif
#if PROCESSES > 5
  :: take_peer_step((_pid + 5) % PROCESSES)
#endif
  :: receive_append(1)
  :: receive_append(2)
#if MAX_TERM == 3
  :: receive_append(3)
#endif
  od
}
