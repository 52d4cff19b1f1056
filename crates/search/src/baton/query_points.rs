//! A query as the index sees it. Each holder works that out once.

use std::borrow::Cow;
use std::sync::Arc;

use trellis_routing::RoutingLayout;

use crate::baton::Baton;

#[derive(Debug)]
pub(crate) struct QueryPoints {
    /// Whether they were made with a frame. A collection that was created empty may gain one.
    is_framed: bool,
    point: Vec<f32>,
    /// The point that the query would have if it were saved, if saving rounds vectors.
    own: Option<Vec<f32>>,
}

impl Baton {
    pub fn point(&self, layout: &RoutingLayout) -> Vec<f32> {
        self.points(layout).point.clone()
    }

    /// The point that the query would have if it were saved, given its [`Self::point`].
    pub fn own_point<'a>(&self, layout: &RoutingLayout, point: &'a [f32]) -> Cow<'a, [f32]> {
        self.points(layout).own.clone().map_or(point.into(), Cow::Owned)
    }

    fn points(&self, layout: &RoutingLayout) -> Cow<'_, Arc<QueryPoints>> {
        let (space, vector) = (&layout.space, &self.query.vector);
        let is_framed = space.frame().is_some();
        let make = || {
            let (point, own) = (space.query_point(vector), layout.rounded_point(vector));
            Arc::new(QueryPoints { is_framed, point, own })
        };
        let known = self.visit.points.get_or_init(make);
        if known.is_framed == is_framed { Cow::Borrowed(known) } else { Cow::Owned(make()) }
    }
}
