package dev.piton.sim.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ScriptedEditTest {
  @Property(seed = "1", tries = 300)
  void editReplacesWholeLinesAndKeepsTheRest(
      @ForAll long seed,
      @ForAll @IntRange(min = 2000, max = 9000) int fileSize,
      @ForAll @IntRange(min = 20, max = 400) int editSize) {
    byte[] before =
        new ScriptedEdit("a", ScriptedEdit.Action.ADD, fileSize, seed).applyTo(new byte[0]);
    byte[] after =
        new ScriptedEdit("a", ScriptedEdit.Action.EDIT, editSize, seed + 1).applyTo(before);
    assertThat(after).hasSize(fileSize).isNotEqualTo(before).endsWith('\n');
    long changedByteCount =
        IntStream.range(0, fileSize).filter(index -> before[index] != after[index]).count();
    assertThat(changedByteCount).isLessThan(editSize + 300);
  }
}
