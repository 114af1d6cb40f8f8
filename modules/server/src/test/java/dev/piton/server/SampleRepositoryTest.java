package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Tip;
import dev.piton.model.Tree;
import org.junit.jupiter.api.Test;

class SampleRepositoryTest {
  @Test
  void servesTheObjectsOfItsInitialTip() {
    SampleRepository sample = new SampleRepository();
    Tip initial = sample.readRecentTip();
    sample.addModule(0);

    assertThat(sample.readChangeset(initial.changeset()).root()).isEqualTo(initial.root());
    assertThat(sample.readTree(initial.root())).isEqualTo(Tree.EMPTY);
  }
}
