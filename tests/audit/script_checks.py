"""The checks for scripted runs. Each yields its violations."""

import functools
import operator
from collections import Counter, defaultdict
from collections.abc import Iterator

import checks
import reference
import team_checks
from checks import ERROR_LIMIT_S, RECOVERY_LIMIT_S, came_before, successes
from history import Group, History
from script import ANY, UNWANTED_TAG, WORLD

# Only the new members make these, and their count is a mask of those.
FOUNDINGS = ("subset", "muster", "bridge", "muster_across")
COLLECTIVES = ("allreduce", "alltoall", "halo", "split", "ring", "dup", "idup", "disconnect", "exchange", *FOUNDINGS)
SENDS, RECEIVES = ("send", "ssend", "post"), ("receive", "drain", "take")


class ScriptHistory(History):
    def find_groups(self):
        groups: dict[object, Group] = {}
        for process in self.processes.values():
            ranks = {}
            for event in process.events["members"]:
                ranks[event["group"]] = event["members"].index(process.number)
                group = groups.setdefault(event["group"], Group(event["group"]))
                group.claims.append((process.number, ranks[group.name], len(event["members"])))
            waits = {event["id"]: event for event in process.events["waits"]}
            for event in process.events["matched"]:
                vars(process.calls[event["id"]]).update(source=event["source"], matched_tag=event["tag"])
            for call in process.calls.values():
                wait = waits.get(call.id, {"at_s": call.entry_s, "cancels": False})
                call.rank, call.waits_s, call.cancels = ranks[call.group], wait["at_s"], wait["cancels"]
                if call.call == "begin_shrink":
                    call.call, call.slot = "shrink", call.peer
                groups[call.group].calls.append(call)
        return groups

    @functools.cached_property
    def views(self):
        """For each communicator, the lists of members that its processes were given."""
        views = defaultdict(set)
        for _, event in team_checks.events(self, "members"):
            views[event["group"]].add(tuple(event["members"]))
        return views

    def members_of(self, name):
        return {member for view in self.views[name] for member in view}

    def calls(self, *names):
        return [call for group in self.groups.values() for call in group.calls if not names or call.call in names]

    def faults_of(self, group):
        """Damage is left out, since scripts have only a few frames of it."""
        faults = [] if self.scenario.harmless else self.faults
        return [fault for fault in faults if fault.kind != "corrupt" and fault.victims & self.members_of(group.name)]


def results_are_exact(history):
    for call in successes(history.calls("allreduce", "alltoall", "halo")):
        size = next(size for process, _, size in history.groups[call.group].claims if process == call.process)
        if call.call == "allreduce":
            expected = reference.reduction(call.seed, call.count, "sum", size)
        elif call.call == "alltoall":
            expected = reference.collective(call, size)
        else:
            expected = reference.blocks(call.seed, call.count, [((call.rank - 1) % size, 1), ((call.rank + 1) % size, 0)])
        if int(call.result, 16) != expected:
            yield f"wrong result: {call}"


def nobody_succeeds_alone(history):
    entries = defaultdict(list)
    for call in history.calls("allreduce", "alltoall", "exchange"):
        entries[call.group, call.seed].append(call)
    for (name, _), calls in entries.items():
        for call in successes(calls):
            if absent := history.members_of(name) - {each.process for each in calls if each.entry_s <= call.exit_s}:
                yield f"success before processes {sorted(absent)} entered: {call}"


def cancelled_or_received(history):
    """Receives get exactly the sends that were not cancelled, in order. A drain takes any tag."""
    for group in (group for group in history.groups.values() if not group.named("take")):
        sent, received, by_tag = defaultdict(list), defaultdict(list), not group.named("drain")
        for call in group.named(*SENDS):
            if call.result != "cancelled":
                sent[call.rank, call.peer, call.tag * by_tag].append(call)
            if call.cancels and call.tag == UNWANTED_TAG and call.result != "cancelled":
                yield f"not taken back, though nothing could match it: {call}"
        for call in group.named(*RECEIVES):
            received[call.peer, call.rank, call.tag * by_tag].append(call)
        for key, receives in received.items():
            # A receive that its rank did not live to wait for has its message all the same.
            unseen = {index for index, call in enumerate(receives) if call.error is None}
            sends = [call for index, call in enumerate(sent[key]) if index not in unseen]
            if violation := checks.first_misdelivery(sends, receives, key[:2]):
                yield violation


def wildcards_keep_the_order(history):
    """In the order of their posting, receives get the first message of their source that fits, was not cancelled and is left.

    A drain goes on to its sender's last message, so none can be missing.
    """
    for group in (group for group in history.groups.values() if group.named("take")):
        left = defaultdict(list)
        for call in (call for call in group.named(*SENDS) if call.result != "cancelled"):
            left[call.rank, call.peer].append(call)
        # What a rank did not live to wait for may have had any message.
        lost = {call.rank for call in group.named(*RECEIVES) if call.error is None}
        for call in successes(group.named(*RECEIVES)):
            if call.result == "cancelled" or call.rank in lost:
                continue
            pair, tag = (getattr(call, "source", call.peer), call.rank), ANY if call.call == "drain" else call.tag
            fitting = [send for send in left[pair] if tag in (ANY, send.tag) and call.peer in (ANY, send.rank)]
            # So may a send have been cancelled, if its rank did not live to say so.
            while fitting and fitting[0].cancels and fitting[0].error != 0 and not is_of(call, fitting[0]):
                fitting.pop(0)
            if fitting and is_of(call, fitting[0]):
                left[pair].remove(fitting[0])
            else:
                lost.add(call.rank)
                yield f"not the first message that fits: {call}, for {fitting[:1]}"


def synchronous_sends_wait(history):
    """The nth send with a tag is matched by the nth receive for it, so a synchronous one cannot be complete before that began."""
    for group in (group for group in history.groups.values() if not group.named("take", "drain")):
        entries_s = defaultdict(list)
        places: Counter[tuple] = Counter()
        for call in (call for call in group.named("receive") if call.result != "cancelled"):
            entries_s[call.peer, call.rank, call.tag].append(call.entry_s)
        for call in (call for call in successes(group.named(*SENDS)) if call.result != "cancelled"):
            key = call.rank, call.peer, call.tag
            places[key] += 1
            if call.call == "ssend" and sum(entry_s <= call.exit_s for entry_s in entries_s[key]) < places[key]:
                yield f"complete before its receive began: {call}"


def exchanges_miss_nothing(history):
    """A rank that comes out of a sparse exchange has had every message that was sent to it there."""
    for group in history.groups.values():
        owed = Counter((call.peer, call.tag) for call in group.named("ssend"))
        had = Counter((call.rank, call.tag) for call in successes(group.named("take")))
        for call in successes(group.named("exchange")):
            if had[call.rank, call.tag] != owed[call.rank, call.tag]:
                yield f"{had[call.rank, call.tag]} of {owed[call.rank, call.tag]} messages: {call}"


def requests_are_reported_once(history):
    for process, event in team_checks.events(history, "miscollected"):
        yield f"process {process} was told of a request twice, never or in two ways, in way {event['way']} of the player's"


def is_of(receive, send):
    if getattr(receive, "matched_tag", send.tag) != send.tag:
        return False
    if send.count > receive.count or receive.result == "truncated":
        return send.count > receive.count and receive.result == "truncated"
    return int(receive.result, 16) == reference.blocks(send.seed, send.count, [(send.rank, send.peer)])


def one_outcome(history):
    """All who go on from a shrink have the same group, in the old order, and had the same flag and verdict before it."""
    for name, views in history.views.items():
        if len(views) > 1 or any(list(view) != sorted(view) for view in views):
            yield f"communicator {name} has the members {sorted(views)}"
    for group in history.groups.values():
        calls, went_on = group.named("agree"), {call.process for call in successes(group.named("shrink"))}
        # A rank may die between collecting its shrink and the agreement that it began first.
        decided = [call for call in calls if call.succeeded or call.process in went_on and call.error is not None]
        if len({(call.error, call.result) for call in decided}) > 1:
            yield f"no agreement: {decided}"
        for call in decided[:1]:
            of_all, of_decided = (functools.reduce(operator.and_, (c.count for c in cs)) for cs in (calls, decided))
            if call.result & ~of_decided or of_all & ~call.result:
                yield f"not the AND of the survivors' flags: {call}"


def groups_are_as_asked(history):
    for call in successes(history.calls(*FOUNDINGS, "idup")):
        if history.members_of(call.peer if call.call == "idup" else call.slot) != needed_by(history, call):
            yield f"other members than were asked for: {call}"


def faults_for(history, call):
    """A group that is being made may reach beyond the communicator on which the call is recorded."""
    return history.faults_of(history.groups[WORLD if call.call in FOUNDINGS else call.group])


def needed_by(history, call):
    if call.call in FOUNDINGS:
        return {process for process in range(history.scenario.ranks) if call.count >> process & 1}
    if call.call not in SENDS + RECEIVES or call.peer == ANY:
        return history.members_of(call.group)
    return {call.process, *(view[call.peer] for view in history.views[call.group])}


def lacks_its_peer(history, call) -> bool:
    """Whether the other end of a message had failed to make the communicator. That error needs a cause of its own."""
    if call.call not in SENDS + RECEIVES or call.peer == ANY:
        return False
    absent = needed_by(history, call) - {process for process, _, _ in history.groups[call.group].claims}
    makings = (each for each in history.calls("ring", "dup", "idup", "split") if each.slot == call.group) if absent else ()
    return any(each.process in absent and each.error and each.entry_s <= call.exit_s for each in makings)


def is_botched(history, call):
    return call.call == "muster" and call.slot in history.scenario.script.botched


def botched_calls_fail(history):
    for call in (call for call in history.calls("muster") if is_botched(history, call)):
        last_entry_s = max(each.entry_s for each in history.calls("muster") if each.slot == call.slot)
        if not call.error or call.exit_s - last_entry_s > ERROR_LIMIT_S:
            yield f"no error in time, though a member gave an invalid argument: {call}"


def signals_arrive_once(history):
    for process, event in team_checks.events(history, "signals"):
        sent = sum(number == event["number"] for _, number, _ in history.scenario.signals)
        if event["count"] != sent:
            yield f"process {process} had signal {event['number']} {event['count']} times, not {sent}"


def errors_have_a_cause(history):
    """Somebody revoked, or a member was hit by a fault or left out by a shrink. For a message that must be one of its ends."""
    shrinks = successes(history.calls("shrink"))
    for call in (call for call in history.calls() if call.error):
        group, members = history.groups[call.group], needed_by(history, call)
        earlier = [each for each in shrinks if each.entry_s <= call.exit_s]
        left_out = {member for each in earlier for member in history.members_of(each.group) - history.members_of(each.slot)}
        is_revoked = any(each.entry_s <= call.exit_s for each in group.named("revoke"))
        is_hit = any(fault.victims & members and came_before(fault, call) for fault in faults_for(history, call))
        if not (members & left_out or is_revoked or is_hit or is_botched(history, call) or lacks_its_peer(history, call)):
            yield f"an error in a group that no fault had hit: {call}"


def survivors_go_on(history):
    """Each shrink keeps every rank that no fault has hit. After silence that holds where those are a majority.

    A rank for which the making of the communicator failed does not have it, and cannot enter.
    """
    hit = history.hit(*checks.REMOVALS)
    for call in (call for call in history.calls("shrink") if call.error is not None and call.process not in hit):
        healthy = {process for process, _, _ in history.groups[call.group].claims} - hit
        members, lost = history.members_of(call.group), healthy - history.members_of(call.slot)
        if (call.error or lost) and (2 * len(members - hit) > len(members) or not history.hit("cut", "pause")):
            yield f"healthy processes {sorted(lost)} did not go on: {call}"


def waits(history):
    stopped = history.hit("kill", "pause", "exit")
    for call in history.calls(*COLLECTIVES, *SENDS, *RECEIVES):
        faults = faults_for(history, call)
        faults = [fault for fault in faults if fault.until_s > call.waits_s and fault.victims & needed_by(history, call)]
        if faults and call.error is not None and call.process not in stopped:
            yield call.exit_s - max(call.waits_s, faults[0].at_s), call


def recoveries(history):
    """Counted from the last entry or fault. A member that finalizes instead of entering counts as entering then."""
    stopped, others_s = history.hit("kill", "pause", "exit"), [fault.at_s for fault in history.faults]
    others_s += [event["at_s"] for _, event in team_checks.events(history, "leave")]
    for call in (call for call in history.calls("agree", "shrink") if call.process not in stopped):
        starts_s = others_s + [each.entry_s for each in history.groups[call.group].named(call.call)]
        exit_s = min(call.exit_s, history.ending["at_s"])
        yield exit_s - max(at_s for at_s in starts_s if at_s <= exit_s), call


def calls_end_in_time(history):
    for timed, limit_s in (waits, ERROR_LIMIT_S), (recoveries, RECOVERY_LIMIT_S):
        yield from (f"waited {wait_s:.2f} s: {call}" for wait_s, call in timed(history) if wait_s > limit_s)


def lost_letters_fail_the_job(history) -> Iterator[str]:
    """If an outage has cost a completed send and nobody has recovered, MPI_Finalize must fail somewhere."""
    if history.ending["status"] != 0 or not history.hit("cut") or history.calls("shrink", "revoke", "take", "drain"):
        return
    sent, received = defaultdict(list), defaultdict(list)
    for call in (call for call in history.calls(*SENDS) if call.result != "cancelled"):
        sent[call.group, call.rank, call.peer, call.tag].append(call)
    for call in (call for call in history.calls("receive") if call.result != "cancelled"):
        received[call.group, call.peer, call.rank, call.tag].append(call)
    for key, sends in sent.items():
        for send, receive in zip(sends, received[key], strict=False):
            if send.succeeded and receive.error:
                yield f"status 0, though this message was lost: {send}"


def scripts_end(history):
    ending, excused = history.ending, history.hit("kill", "exit")
    if ending["hung"]:
        pending = {call.process: call for call in history.calls() if call.error is None and call.process not in excused}
        yield f"a hang, with these calls open: {[(call.process, call.group, call.call) for call in pending.values()]}"
    elif ending["status"] == 0 if checks.failed_finalizes(history) else ending["status"] and not excused:
        yield f"status {ending['status']}, with: {history.output[-500:]}"
    # The launcher may end a rank that the others have left out.
    for number in set(range(history.scenario.ranks)) - history.hit(*checks.REMOVALS) if not ending["hung"] else []:
        if number not in history.processes or not history.processes[number].events["end"]:
            yield f"process {number} did not come out of MPI_Finalize: {history.output[-300:]}"
    if ending["left"]:
        yield f"left behind: {ending['left']}"


def slowest_error_s(history):
    return max((wait_s for wait_s, call in waits(history) if call.error), default=0)


def slowest_recovery_s(history):
    return max((wait_s for wait_s, _ in recoveries(history)), default=0)


CHECKS = [
    results_are_exact, nobody_succeeds_alone, cancelled_or_received, one_outcome, errors_have_a_cause, survivors_go_on,
    calls_end_in_time, scripts_end, checks.buffers_untouched, team_checks.finalize_in_time, wildcards_keep_the_order,
    checks.gaps_untouched, groups_are_as_asked, botched_calls_fail, signals_arrive_once, synchronous_sends_wait,
    exchanges_miss_nothing, requests_are_reported_once, checks.finalize_fails_for_a_cause, checks.stranded_ranks_do_not_guess,
    lost_letters_fail_the_job,
]  # fmt: skip
