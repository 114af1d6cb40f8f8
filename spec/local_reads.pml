/*
 * Scheduled visibility (modules/api, package visibility), in discrete time.
 *
 * Checked, for a read that begins in any reachable state:
 * - It includes an acknowledged batch, whatever the delays.
 * - With CHECK_HOST, it includes a batch that its host has returned, also before a restart.
 * - With CHECK_CLIENT, it includes a batch that its client has seen at any node. The client needs
 *   UP ticks from the region to the stores, and DOWN ticks back.
 * - With CHECK_GLOBAL, it includes a batch that any client has seen.
 * Assumed: the clock of only the host, the region cache, the central cache or the stores stops. It
 * may stop any number of times.
 *
 * Abstractions:
 * - Each property concerns one batch and one read, so there is one batch. Every node shows and
 *   acknowledges it at the earliest time that the rules allow.
 * - A horizon is a minimum over samples, so a node holds one sample, of any age, or none. That
 *   covers lost, late and reordered responses, pauses, restarts of caches, and the quarantine.
 * - A response is created and usable as soon as its read begins. A later one lists no less.
 * - Samples are of one schedule, target_id. Times are relative to the current value of its
 *   leader's clock and saturate at PAST, so the duration of a run is unbounded.
 * - Raft is a term and a committed state. A deposed leader never learns of it, and a restart of a
 *   leader is an election. Running clocks have one rate; VisibilitySimulationTest adds drift.
 *
 * Parameters: MAX_TERM, MAX_CHANGES (of the policy), MAX_SCHEDULES, SCALE (ticks per unit of the
 * policies), the minimum delays UP and DOWN, and MAX_JITTER (what a request takes beyond them; more
 * only raises a bound). The declaration is true if UP + DOWN >= 2 * SCALE.
 * Each NO_... removes one rule, and JOINT_FREEZE lets two clocks stop.
 */

#ifndef SCALE
#define SCALE 1
#endif
#ifndef MAX_JITTER
#define MAX_JITTER 0
#endif

#define OFF 0
#define SHORT 1
#define LONG 2
#define DELAY(policy) (SCALE * (policy))
#define CREDIT(policy) ((policy) == LONG -> SCALE : 0)

#define PAST (-SCALE - 1)
#define FUTURE (3 * SCALE + 1)
#define NEVER 99
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CLAMP(time) MIN(MAX(time, PAST), FUTURE)

/* The sender of a read is a host if the read is local, and otherwise a central cache. */
#define SENDER 0
#define CACHE 1
#define STORES 2
#ifdef JOINT_FREEZE
#define CAN_STOP(node) (frozen_node != (node)) /* All but one */
#else
#define CAN_STOP(node) (frozen_node == (node))
#endif

typedef Schedule {
  byte term;
  byte policy;
  bool is_live;
  bool has_batch;
  short visible_time
}

typedef Sample {
  bool exists;
  short announced_time; /* The read's start plus the delay */
  short upper_bound
}

byte term = 1, policy, version;
byte batch_term; /* 0 until the batch is committed */
byte expiry_ticks;
bool is_proposing;
byte proposal_term, proposal_version;
Schedule schedules[MAX_SCHEDULES];
byte schedule_count;

bool is_local;
byte frozen_node, target_id;
Sample samples[2];
short complete_time; /* Of the region cache's newest response */
bool is_batch_listed;

bool is_acknowledged;
/* The ticks until a client can have seen the batch. */
byte region_ticks = NEVER, central_ticks = NEVER;

/* Each is set only if a rule is removed. */
bool has_leader_stopped, has_unscheduled_read;

#define TARGET schedules[target_id]
#define NEWEST schedules[MAX(schedule_count, 1) - 1]
#define HAS_SCHEDULE (NEWEST.is_live && NEWEST.term == term)

#ifdef NO_READ_INDEX
#define CAN_READ TARGET.is_live
#else
#define CAN_READ (TARGET.is_live && TARGET.term == term)
#endif
/* A start that is read after the read index may follow an election. */
#ifdef NO_START_BEFORE_READ_INDEX
#define CAN_RESPOND TARGET.is_live
#else
#define CAN_RESPOND CAN_READ
#endif

#ifdef NO_EXPIRY_CREDIT
#define EXPIRY DELAY(policy)
#else
#define EXPIRY (DELAY(policy) + CREDIT(policy))
#endif

#ifdef NO_ACKNOWLEDGEMENT_CREDIT
#define ACKNOWLEDGEMENT_TIME(id) schedules[id].visible_time
#else
#define ACKNOWLEDGEMENT_TIME(id) (schedules[id].visible_time + CREDIT(schedules[id].policy))
#endif

/* Horizons are in half ticks: the allowance for drift rounds an upper bound up. */
#define BOUND(node) (2 * (samples[node].upper_bound - (is_local -> CREDIT(TARGET.policy) : 0)) + 1)
#ifdef NO_ANNOUNCED_TIME
#define HORIZON(node) BOUND(node)
#else
#define HORIZON(node) MAX(2 * samples[node].announced_time, BOUND(node))
#endif

inline show_batch(region_delay, central_delay) {
  region_ticks = MIN(region_ticks, region_delay);
  central_ticks = MIN(central_ticks, central_delay);
#ifdef CHECK_GLOBAL
  region_ticks = MIN(region_ticks, central_ticks);
  central_ticks = region_ticks
#else
  region_ticks = MIN(region_ticks, central_ticks + DOWN);
  central_ticks = MIN(central_ticks, region_ticks + UP)
#endif
}

inline answer_clients() {
  for (i : 0 .. MAX_SCHEDULES - 1) {
    is_acknowledged = is_acknowledged || (schedules[i].has_batch && ACKNOWLEDGEMENT_TIME(i) <= 0)
  }
  is_acknowledged = is_acknowledged || (batch_term && policy == OFF);
#ifdef NO_POLICY_CHECK_AFTER_TIP
  has_unscheduled_read = has_unscheduled_read || policy == OFF;
#endif
#ifdef NO_HIDDEN_FEED
  has_unscheduled_read = true;
#endif
  if
  :: is_acknowledged || (batch_term && has_unscheduled_read) -> show_batch(DOWN, 0)
  :: else
  fi
}

/* Caches release the batch by their own clocks, from the first response that lists it. */
inline apply_batch(id) {
  schedules[id].has_batch = true;
  schedules[id].visible_time = DELAY(schedules[id].policy);
  time = schedules[id].visible_time - has_leader_stopped;
#ifdef NO_RELEASE_WAIT
  time = 0;
#endif
  i = DOWN + MAX(0, time - CREDIT(schedules[id].policy));
  show_batch(i, time)
}

inline receive_response() {
  complete_time = DELAY(TARGET.policy);
  is_batch_listed = TARGET.has_batch
}

/* A clock that can stop may have counted none of the time since the request was sent. */
inline take_sample(node) {
  select(time : 0 .. MAX_JITTER);
  samples[node].exists = true;
  samples[node].announced_time = DELAY(TARGET.policy);
  samples[node].upper_bound = (CAN_STOP(node) -> PAST : CLAMP(time + (is_local -> UP : 0)))
}

#define LEADER_STEP(leader_term) (stopped_term != (leader_term))

/* One tick passes on every clock but that of stopped_term's leader. */
inline advance_time() {
#ifdef NO_LISTED_RELEASE
  has_leader_stopped = has_leader_stopped || (TARGET.is_live && stopped_term == TARGET.term);
#endif
  time = LEADER_STEP(TARGET.term);
  for (i : SENDER .. CACHE) {
    if
    :: samples[i].exists ->
       samples[i].upper_bound = CLAMP(samples[i].upper_bound + !CAN_STOP(i) - time);
       samples[i].announced_time = CLAMP(samples[i].announced_time - time)
    :: else
    fi
  }
  complete_time = (samples[CACHE].exists -> CLAMP(complete_time - time) : 0);
  for (i : 0 .. MAX_SCHEDULES - 1) {
    time = schedules[i].visible_time - LEADER_STEP(schedules[i].term);
    schedules[i].visible_time = (schedules[i].has_batch -> CLAMP(time) : 0)
  }
  expiry_ticks = MAX(0, expiry_ticks - LEADER_STEP(term));
  region_ticks = (region_ticks == NEVER -> NEVER : MAX(0, region_ticks - 1));
  central_ticks = (central_ticks == NEVER -> NEVER : MAX(0, central_ticks - 1));
  stopped_term = 0
}

inline check_result(includes_batch, seen_ticks) {
  assert(includes_batch || !is_acknowledged);
#if defined(CHECK_CLIENT) || defined(CHECK_GLOBAL)
  assert(includes_batch || seen_ticks > 0);
#endif
  /* A running host returns no less than its newest tip, so only the rule's removal is checked. */
#ifdef NO_NEWEST_TIP
  assert(includes_batch || region_ticks > 0);
#endif
}

inline check_local_read() {
#if defined(NO_HOST_HORIZON)
  time = HORIZON(CACHE);
#elif defined(NO_CACHE_HORIZON)
  time = HORIZON(SENDER);
#else
  time = MAX(HORIZON(SENDER), HORIZON(CACHE));
#endif
  if
#ifndef NO_COMPLETE_TIME
  :: time > 2 * complete_time
#endif
  :: else -> check_result((is_batch_listed && 2 * TARGET.visible_time <= time), region_ticks)
  fi
}

inline check_leader_read() {
#if defined(NO_CENTRAL_HORIZON)
  time = (samples[SENDER].exists -> 0 : 2 * DELAY(TARGET.policy));
#elif defined(NO_DEFAULT_HORIZON)
  time = (samples[SENDER].exists -> MAX(0, HORIZON(SENDER)) : 0);
#elif defined(NO_LEADER_HORIZON)
  time = (samples[SENDER].exists -> HORIZON(SENDER) : 2 * DELAY(TARGET.policy));
#else
  time = (samples[SENDER].exists -> MAX(0, HORIZON(SENDER)) : 2 * DELAY(TARGET.policy));
#endif
  check_result((TARGET.has_batch && 2 * TARGET.visible_time <= time), central_ticks);
  /* A restarted host may have returned the batch. It takes its first response's newest tip. */
#ifdef NO_RESTART_FLOOR
  assert(region_ticks > 0 || (TARGET.has_batch && 2 * TARGET.visible_time <= time))
#elif defined(CHECK_HOST)
  assert(region_ticks > 0 || TARGET.has_batch)
#endif
}

#ifdef NO_STOP_BEFORE_APPLY
#define CAN_APPLY(id) true
#else
#define CAN_APPLY(id) (batch_term <= schedules[id].term)
#endif
#ifdef NO_PROPOSAL_TERM
#define IS_PROPOSAL_TERM (proposal_term != 0)
#else
#define IS_PROPOSAL_TERM (proposal_term == term)
#endif
#ifdef NO_PROPOSAL_VERSION
#define IS_PROPOSAL_VERSION true
#else
#define IS_PROPOSAL_VERSION (proposal_version == version + 1)
#endif
#ifdef NO_PROPOSAL_WAIT
#define CAN_START true
#else
#define CAN_START (!is_proposing)
#endif

active proctype run_cluster() {
  byte i, stopped_term;
  short time;

  atomic {
    select(policy : OFF .. LONG);
    select(frozen_node : SENDER .. STORES);
    select(target_id : 0 .. MAX_SCHEDULES - 1);
    if
    :: is_local = true
    :: skip
    fi
  }
  do
  :: atomic {
       if
       :: select(stopped_term : 0 .. MAX_TERM);
          stopped_term = (CAN_STOP(STORES) -> stopped_term : 0);
          d_step { advance_time() }
       :: !batch_term -> batch_term = term
       :: batch_term ->
          select(i : 0 .. MAX_SCHEDULES - 1);
          if
          :: schedules[i].is_live && !schedules[i].has_batch && CAN_APPLY(i) -> apply_batch(i)
          :: else
          fi
       :: term < MAX_TERM ->
          term++;
          is_proposing = false;
#ifndef NO_TAKEOVER_WAIT
          expiry_ticks = EXPIRY
#endif
       :: schedule_count < MAX_SCHEDULES && policy != OFF && !HAS_SCHEDULE && !expiry_ticks &&
          CAN_START ->
          schedule_count++;
          NEWEST.term = term;
          NEWEST.policy = policy;
          NEWEST.is_live = true;
          NEWEST.has_batch = (batch_term != 0);
          NEWEST.visible_time = (batch_term -> -CREDIT(policy) : 0)
       /* A handover fails, or the configured policy changes. It may change back at any time. */
       :: MAX_CHANGES && HAS_SCHEDULE ->
          NEWEST.is_live = false;
#ifndef NO_SWITCH_WAIT
          expiry_ticks = EXPIRY
#endif
       :: version < MAX_CHANGES && !HAS_SCHEDULE && !expiry_ticks ->
          is_proposing = true;
          proposal_term = term;
          proposal_version = version + 1
#ifdef NO_PROPOSAL_AFTER_HANDOVER
       /* A failed handover restarts the leadership in the same term. */
       :: is_proposing -> is_proposing = false; expiry_ticks = EXPIRY
#endif
       /* A proposal may be repeated with any policy, and may stay queued for any time. */
       :: version < MAX_CHANGES && IS_PROPOSAL_TERM && IS_PROPOSAL_VERSION ->
          version++;
          select(policy : OFF .. LONG);
          is_proposing = false;
          expiry_ticks = 0
       :: CAN_READ -> take_sample(SENDER)
       :: CAN_READ && is_local -> take_sample(CACHE); receive_response()
       :: CAN_RESPOND && samples[CACHE].exists -> receive_response()
       :: is_local && samples[SENDER].exists && samples[CACHE].exists -> check_local_read()
       :: !is_local && CAN_READ -> check_leader_read()
       fi;
       time = 0;
       d_step { answer_clients(); i = 0 }
     }
  od
}
