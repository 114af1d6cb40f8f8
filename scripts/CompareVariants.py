"""Usage: CompareVariants.py VARIANTS HISTORY. Prints one line for each region of a run."""
import collections, gzip, json, sys

records = [json.loads(line) for line in gzip.open(sys.argv[2])]
end = next(r for r in records if r['type'] == 'end')
start = end['start_micros']
faults = [r['start_micros'] for r in records if r['type'] == 'fault']
steady_end = min(faults, default=start + end['duration_micros'])
samples = collections.defaultdict(list)
for r in records:
    if r['type'] == 'sample':
        samples[r['node']].append(r)

def get_increase(nodes, counter, first, last):
    total = 0
    for node in nodes:
        values = [s['counters'].get(counter, 0) for s in samples[node] if first <= s['at_micros'] <= last]
        total += sum(b - a if b >= a else b for a, b in zip(values, values[1:]))
    return total

def format_latencies(jobs):
    values = sorted((j['call']['end_micros'] - j['call']['due_micros']) / 1000 if not j['call'].get('error') or j['call']['outcome'].lower() == 'not_found' else 1e9 for j in jobs)
    return '%.0f/%.0f/%.0f' % tuple(values[int(len(values) * q)] for q in (.5, .9, .99)) if values else '-'

for first, last in [(start - 1e6, steady_end)] + [(steady_end, steady_end + 12e6)] * bool(faults):
    for region, variant in enumerate(sys.argv[1].split(',')):
        jobs = [r for r in records if r['type'] == 'read' and r['call']['phase'].lower() == 'replay'
                and r['call']['host'] % 3 == region and first <= r['call']['due_micros'] < last]
        tip = [j for j in jobs if j.get('pinned_sequence') is None]
        line = '%-5s%-12s jobs=%d' % ('kill' if first == steady_end else '', variant, len(jobs))
        for operation in ('checkout', 'cat', 'blame'):
            line += ' %s=%s' % (operation, format_latencies(j for j in tip if j['operation'].lower() == operation and j['file_count'] <= 500))
        for tier, nodes in (('host', ['packed-hosts-%d' % region]), ('region', ['region-%d' % (2 * region + i) for i in (0, 1)])):
            line += ' | %s req=%d MB=%.1f' % (tier, get_increase(nodes, 'upstream_requests', first, last), get_increase(nodes, 'upstream_bytes', first, last) / 1e6)
        print(line, 'cpu_s=%.1f' % get_increase(nodes, 'cpu_seconds', first, last))
